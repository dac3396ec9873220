//! The `parameters` commands. A parameter change is signed and submitted like a change of the validator set.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use humantime::format_duration;
use jonquil_client::changes::format_issuer;
use jonquil_client::proposals::{AssetProposal, MarketProposal, Proposal};
use jonquil_client::units::{Amount, Units};
use jonquil_exchange::{Asset, AssetDefinition, ChainParameters, Market, QUOTE_ASSET};
use jonquil_node::write_json_file;
use jonquil_types::ValidatorChange;
use serde_json::json;

use crate::approvals::{SignArguments, SubmitArguments, sign_change, submit_change};
use crate::files::read_json_file;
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
        jonquil parameters propose --asset \"symbol=BTC,decimals=8,issuer=$ISSUER\" \\\n    \
        --market \"asset=BTC,tick=0.10 USDC,lot=0.00001 BTC,taker_fee_ppm=500\" --output change.json")]
    Propose(Box<ProposeArguments>),
    /// Print a change in display units, which are read from the chain with a proof
    #[command(after_help = "Example:\n  jonquil parameters describe change.json")]
    Describe {
        /// The file of `propose`
        change: PathBuf,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Print a change and approve it. Needs no network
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
    /// List the market of an asset against asset 0, or change it: asset=ASSET and any of tick, lot, maker_fee_ppm,
    /// taker_fee_ppm, price_scale and status (active, post_only, cancel_only or closed). Repeatable
    #[arg(long, value_name = "FIELDS", group = "settings")]
    market: Vec<String>,
    /// Fee of each transaction, in asset 0
    #[arg(long, value_name = "AMOUNT", group = "settings")]
    fee: Option<Amount>,
    /// Recipient of the fees
    #[arg(long, value_name = "ACCOUNT", group = "settings")]
    fee_account: Option<AccountName>,
    /// Deposit for each new state entry, in asset 0
    #[arg(long, value_name = "AMOUNT", group = "settings")]
    deposit: Option<Amount>,
    /// Fee for each step of a transaction beyond its own, in asset 0
    #[arg(long, value_name = "AMOUNT", group = "settings")]
    step_fee: Option<Amount>,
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

fn parse_value<T: FromStr<Err: std::error::Error + Send + Sync + 'static>>(
    name: &str,
    text: Option<&str>,
) -> Result<Option<T>> {
    text.map(|text| text.parse().with_context(|| format!("{name} {text:?}"))).transpose()
}

fn parse_asset(text: &str, session: &Session) -> Result<AssetProposal> {
    let [symbol, decimals, issuer, id] = parse_fields(text, ["symbol", "decimals", "issuer", "id"])?;
    let (Some(symbol), Some(decimals)) = (symbol.map(String::from), parse_value("decimals", decimals)?)
    else {
        bail!("the fields symbol and decimals are required");
    };
    let issuer = parse_value("issuer", issuer)?.map(|name| session.resolve_address(name)).transpose()?;
    Ok(AssetProposal { id: id.map(String::from), definition: AssetDefinition { symbol, decimals, issuer } })
}

fn parse_market(text: &str) -> Result<MarketProposal> {
    let [asset, tick, lot, price_scale, maker_fee_ppm, taker_fee_ppm, status] = parse_fields(
        text,
        ["asset", "tick", "lot", "price_scale", "maker_fee_ppm", "taker_fee_ppm", "status"],
    )?;
    Ok(MarketProposal {
        asset: asset.context("the field asset is required")?.to_owned(),
        tick: parse_value("tick", tick)?,
        lot: parse_value("lot", lot)?,
        price_scale: parse_value("price_scale", price_scale)?,
        maker_fee_ppm: parse_value("maker_fee_ppm", maker_fee_ppm)?,
        taker_fee_ppm: parse_value("taker_fee_ppm", taker_fee_ppm)?,
        status: parse_value("status", status)?,
    })
}

fn build_proposal(arguments: &ProposeArguments, session: &Session) -> Result<Proposal> {
    let assets =
        arguments.asset.iter().map(|it| parse_asset(it, session).with_context(|| format!("--asset {it}")));
    let markets =
        arguments.market.iter().map(|it| parse_market(it).with_context(|| format!("--market {it}")));
    Ok(Proposal {
        assets: assets.collect::<Result<_>>()?,
        markets: markets.collect::<Result<_>>()?,
        fee: arguments.fee.clone(),
        fee_account: arguments.fee_account.map(|name| session.resolve_address(name)).transpose()?,
        deposit: arguments.deposit.clone(),
        step_fee: arguments.step_fee.clone(),
        max_state_entries: arguments.max_state_entries,
        max_account_orders: arguments.max_account_orders,
        block_interval: arguments.block_interval,
    })
}

pub fn format_markets(units: &Units, markets: &[Market]) -> String {
    let rows = markets.iter().map(|&Market { market, tick_size, lot_size, rules }| {
        let tick = units.get_price_unit(market).format_amount(tick_size);
        let lot = units.get_quantity_unit(market).format_amount(lot_size);
        let (maker_fee, taker_fee) = (rules.maker_fee_ppm, rules.taker_fee_ppm);
        build_row![market, market + 1, tick, lot, rules.price_scale, maker_fee, taker_fee, rules.status]
    });
    let header =
        ["market", "asset", "tick size", "lot size", "price scale", "maker ppm", "taker ppm", "status"];
    format_table(header, rows)
}

pub fn format_parameters(parameters: &ChainParameters) -> String {
    let ChainParameters { base, deposit, step_fee, limits, block_interval, assets, markets } = parameters;
    let units = Units::new(parameters);
    let quote = units.get_asset_unit(QUOTE_ASSET);
    let values = [
        build_row!["block_interval", format_duration(*block_interval)],
        build_row!["fee", quote.format_amount(base.fee)],
        build_row!["fee_account", base.fee_account],
        build_row!["deposit", quote.format_amount(*deposit)],
        build_row!["step_fee", quote.format_amount(*step_fee)],
        build_row!["max_state_entries", limits.max_state_entries],
        build_row!["max_account_orders", limits.max_account_orders],
    ];
    let assets = assets.iter().map(|Asset { asset, definition, supply }| {
        let supply = supply.map_or("unknown".to_owned(), |it| units.get_asset_unit(*asset).format_amount(it));
        build_row![asset, definition.symbol, definition.decimals, supply, format_issuer(definition)]
    });
    [
        format_table(["parameter", "value"], values),
        format_table(["asset", "symbol", "decimals", "supply", "issuer"], assets),
        format_markets(&units, markets),
    ]
    .join("\n")
}

async fn describe_change(session: &Session, change: &ValidatorChange) -> Result<()> {
    let text = session.client.describe_change(change).await?;
    session.print_result(&json!({"changeHash": change.compute_hash(), "description": text}), &text)
}

async fn propose_change(arguments: &ProposeArguments) -> Result<()> {
    let session = Session::new(&arguments.session)?;
    let proposal = build_proposal(arguments, &session)?;
    let (change, approval_count) =
        session.client.propose_parameter_change(|current| proposal.build_change(current)).await?;
    let description = session.client.describe_change(&change).await?;
    write_json_file(&arguments.output, &change)?;
    session.print_result(
        &json!({"changeHash": change.compute_hash(), "requiredApprovalCount": approval_count}),
        format!("{description}needs {approval_count} approvals"),
    )
}

pub async fn run_parameters(command: ParametersCommand) -> Result<()> {
    match command {
        ParametersCommand::Propose(arguments) => propose_change(&arguments).await,
        ParametersCommand::Describe { change, session } => {
            describe_change(&Session::new(&session)?, &read_json_file(&change)?).await
        }
        ParametersCommand::Sign(arguments) => sign_change(&arguments),
        ParametersCommand::Submit(arguments) => show_parameters(&submit_change(&arguments).await?.0).await,
    }
}
