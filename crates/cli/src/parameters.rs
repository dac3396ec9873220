//! The `parameters` commands. A parameter change is signed and submitted like a change of the validator set.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use humantime::format_duration;
use jonquil_client::changes::{describe_change, format_issuer};
use jonquil_exchange::{
    Asset, AssetDefinition, AssetId, ChainParameters, MarketSizes, Setting, encode_settings,
};
use jonquil_node::write_json_file;
use jonquil_types::ParameterChange;
use serde_json::json;

use crate::approvals::{SignArguments, SubmitArguments, sign_change, submit_change};
use crate::output::{build_row, format_table};
use crate::query::show_parameters;
use crate::session::{AccountName, Session, SessionOptions};

pub const EXAMPLE: &str = "Example:\n  jonquil parameters propose --fee 2 --output change.json\n  \
    jonquil parameters sign change.json --key alpha/validator.key --output alpha.approval\n  \
    jonquil parameters submit change.json *.approval";

#[derive(Debug, Subcommand)]
pub enum ParametersCommand {
    /// Write a change of the current parameters
    #[command(after_help = "Example:\n  \
        jonquil parameters propose --asset \"symbol=GOLD,decimals=3,issuer=$ISSUER\" \\\n    \
        --market asset=GOLD,tick=5,lot=10 --output change.json")]
    Propose(ProposeArguments),
    /// Approve a change with a validator key. Needs no network
    #[command(after_help = "Example:\n  \
        jonquil parameters sign change.json --key alpha/validator.key --output alpha.approval")]
    Sign(SignArguments),
    /// Submit a change that more than 2/3 of the validators have approved, and print the new parameters
    #[command(after_help = "Example:\n  jonquil parameters submit change.json *.approval")]
    Submit(SubmitArguments),
}

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("settings").multiple(true).required(true))]
pub struct ProposeArguments {
    /// Add an asset: symbol=SYMBOL,decimals=N[,issuer=ACCOUNT]. With id=ASSET, replace that asset's definition. Repeatable
    #[arg(long, value_name = "FIELDS", group = "settings")]
    asset: Vec<String>,
    /// List the market of an asset against asset 0, or change its sizes: asset=ASSET,tick=N,lot=N. Repeatable
    #[arg(long, value_name = "FIELDS", group = "settings")]
    market: Vec<String>,
    /// Fee of each transaction, in asset 0
    #[arg(long, value_name = "AMOUNT", group = "settings")]
    fee: Option<u64>,
    /// Recipient of the fees
    #[arg(long, value_name = "ACCOUNT", group = "settings")]
    fee_account: Option<AccountName>,
    /// Deposit for each new state entry, in asset 0
    #[arg(long, value_name = "AMOUNT", group = "settings")]
    deposit: Option<u64>,
    /// Limit on the entries of the state, for which every node needs the memory
    #[arg(long, value_name = "COUNT", group = "settings")]
    max_state_entries: Option<u64>,
    /// Limit on the open orders of one account
    #[arg(long, value_name = "COUNT", group = "settings")]
    max_account_orders: Option<u32>,
    /// Target time between blocks, at most 10s
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, group = "settings")]
    block_interval: Option<Duration>,
    /// File for the change
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    session: SessionOptions,
}

/// Returns the value of each of `names` in `text`, which has the form `name=value,name=value`.
fn parse_fields<'a, const COUNT: usize>(
    text: &'a str,
    names: [&str; COUNT],
) -> Result<[Option<&'a str>; COUNT]> {
    let mut values = [None; COUNT];
    for field in text.split(',') {
        let (name, value) =
            field.split_once('=').with_context(|| format!("expected NAME=VALUE, found {field:?}"))?;
        let index = names.iter().position(|known| known.eq_ignore_ascii_case(name.trim()));
        let index = index.with_context(|| format!("unknown field {name:?}, expected one of {names:?}"))?;
        ensure!(values[index].replace(value.trim()).is_none(), "the field {name:?} is repeated");
    }
    Ok(values)
}

/// `name` is a number or a symbol.
pub fn find_asset(parameters: &ChainParameters, name: &str) -> Result<AssetId> {
    let asset = name.parse().ok().or_else(|| Some(parameters.find_asset(name)?.asset));
    asset.with_context(|| format!("no asset has the symbol {name:?}"))
}

fn parse_asset(text: &str, parameters: &ChainParameters, session: &Session) -> Result<Setting> {
    let [Some(symbol), Some(decimals), issuer, id] =
        parse_fields(text, ["symbol", "decimals", "issuer", "id"])?
    else {
        bail!("the fields symbol and decimals are required");
    };
    let definition = AssetDefinition {
        symbol: symbol.to_owned(),
        decimals: decimals.parse().context("decimals")?,
        issuer: issuer.map(|name| session.resolve_address(name.parse().context("issuer")?)).transpose()?,
    };
    let asset = id.map_or(Ok(parameters.base.asset_count), |name| find_asset(parameters, name))?;
    Ok(Setting::Asset(asset, definition))
}

fn parse_market(text: &str, parameters: &ChainParameters) -> Result<Setting> {
    let [Some(asset), Some(tick), Some(lot)] = parse_fields(text, ["asset", "tick", "lot"])? else {
        bail!("the fields asset, tick and lot are required");
    };
    let market = find_asset(parameters, asset)?
        .checked_sub(1)
        .context("asset 0 is the quote asset of every market")?;
    Ok(Setting::Market(MarketSizes {
        market,
        tick_size: tick.parse().context("tick")?,
        lot_size: lot.parse().context("lot")?,
    }))
}

/// Each setting sees the assets that those before it add.
fn build_change(
    arguments: &ProposeArguments,
    current: &ChainParameters,
    session: &Session,
) -> Result<ParameterChange> {
    let block_interval_us = arguments.block_interval.map(|it| it.as_micros().try_into().unwrap_or(u64::MAX));
    let to_change =
        |settings: &[Setting]| ParameterChange { block_interval_us, settings: encode_settings(settings) };
    let apply_settings = |settings: &[Setting]| current.clone().apply_change(&to_change(settings));
    let mut settings = Vec::new();
    for text in &arguments.asset {
        settings.push(
            parse_asset(text, &apply_settings(&settings)?, session)
                .with_context(|| format!("--asset {text}"))?,
        );
    }
    for text in &arguments.market {
        settings.push(
            parse_market(text, &apply_settings(&settings)?).with_context(|| format!("--market {text}"))?,
        );
    }
    let fee_account = arguments.fee_account.map(|name| session.resolve_address(name)).transpose()?;
    settings.extend(arguments.fee.map(Setting::Fee));
    settings.extend(fee_account.map(Setting::FeeAccount));
    settings.extend(arguments.deposit.map(Setting::Deposit));
    settings.extend(arguments.max_state_entries.map(Setting::MaxStateEntries));
    settings.extend(arguments.max_account_orders.map(Setting::MaxAccountOrders));
    Ok(to_change(&settings))
}

pub fn format_parameters(
    ChainParameters { base, deposit, limits, block_interval, assets, markets }: &ChainParameters,
) -> String {
    let values = [
        build_row!["block_interval", format_duration(*block_interval)],
        build_row!["fee", base.fee],
        build_row!["fee_account", base.fee_account],
        build_row!["deposit", deposit],
        build_row!["max_state_entries", limits.max_state_entries],
        build_row!["max_account_orders", limits.max_account_orders],
    ];
    let assets = assets.iter().map(|Asset { asset, definition, supply }| {
        let supply = supply.map_or("unknown".to_owned(), |supply| supply.to_string());
        build_row![asset, definition.symbol, definition.decimals, supply, format_issuer(definition)]
    });
    let markets = markets.iter().map(|it| build_row![it.market, it.market + 1, it.tick_size, it.lot_size]);
    [
        format_table(["parameter", "value"], values),
        format_table(["asset", "symbol", "decimals", "supply", "issuer"], assets),
        format_table(["market", "asset", "tick size", "lot size"], markets),
    ]
    .join("\n")
}

async fn propose_change(arguments: &ProposeArguments) -> Result<()> {
    let session = Session::new(&arguments.session)?;
    let (change, approval_count) =
        session.client.propose_parameter_change(|current| build_change(arguments, current, &session)).await?;
    write_json_file(&arguments.output, &change)?;
    session.print_result(
        &json!({"changeHash": change.compute_hash(), "requiredApprovalCount": approval_count}),
        format!("{}needs {approval_count} approvals", describe_change(&change)?),
    )
}

pub async fn run_parameters(command: ParametersCommand) -> Result<()> {
    match command {
        ParametersCommand::Propose(arguments) => propose_change(&arguments).await,
        ParametersCommand::Sign(arguments) => sign_change(&arguments),
        ParametersCommand::Submit(arguments) => show_parameters(&submit_change(&arguments).await?.0).await,
    }
}
