//! The `tx` commands. The exit code is 0 only for a verified confirmation with a successful receipt.

pub mod decoding;
mod orders;
pub mod receipt;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::{Args, Subcommand};
use jonquil_client::units::{Amount, Units};
use jonquil_client::{Client, Confirmation, Outcome, TransactionSigner};
use jonquil_exchange::{
    AssetId, BatchMode, Delegation, GrantId, Operation, OrderId, Payload, QUOTE_ASSET, Receipt, Side,
    TimeInForce, check_payload,
};
use jonquil_node::read_key_file;
use jonquil_types::{Address, Transaction};
use serde_json::json;

use self::decoding::{DecodeArguments, decode_transaction, parse_transaction};
use self::orders::{convert_items, convert_terms, read_items};
use self::receipt::format_receipt;
use crate::session::{AccountName, Session, SessionOptions};

pub const TRANSFER_EXAMPLE: &str =
    "Example:\n  jonquil tx transfer --genesis net/genesis.json --account 0 --to 1 --amount 100";
const BATCH_EXAMPLE: &str = r#"Example:
  echo '[{"op": "cancel_all", "market": 3},
    {"op": "place", "market": 3, "orderId": "1", "side": "buy", "price": "99", "quantity": "7", "timeInForce": "post_only"},
    {"op": "replace", "market": 4, "orderId": "2", "price": "101", "quantity": "7", "postOnly": true},
    {"op": "cancel", "market": 4, "orderId": "5"}]' | jonquil tx batch - --account 0"#;

#[derive(Debug, Subcommand)]
pub enum TransactionCommand {
    /// Send an amount to another account
    #[command(after_help = TRANSFER_EXAMPLE)]
    Transfer {
        /// Address, or index of a test account
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountName,
        #[command(flatten)]
        arguments: AmountArguments,
    },
    /// Create an amount of an asset, as its issuer
    #[command(
        after_help = "Example:\n  jonquil tx mint --key issuer.key --asset GOLD --to \"$ALICE\" --amount 100"
    )]
    Mint {
        /// Address, or index of a test account
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountName,
        #[command(flatten)]
        arguments: AmountArguments,
    },
    /// Destroy an amount of the issuer's own free balance
    #[command(after_help = "Example:\n  jonquil tx burn --key issuer.key --asset GOLD --amount 100")]
    Burn(AmountArguments),
    /// Place a limit order
    #[command(after_help = "Example:\n  \
        jonquil tx place --account 0 --market 3 --order-id 1 --side buy --price 10050 --quantity 7\n  \
        jonquil tx place --key alice.key --market BTC --order-id 2 --side sell --price \"65000.10 USDC\" --quantity \"0.5 BTC\"")]
    Place {
        #[command(flatten)]
        order: OrderName,
        /// buy or sell
        #[arg(long)]
        side: Side,
        #[command(flatten)]
        limit: OrderLimit,
        /// gtc, ioc, fok or post_only
        #[arg(long, default_value = "gtc")]
        time_in_force: TimeInForce,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Atomically change the price and the quantity of an open order, which keeps its ID
    #[command(after_help = "Example:\n  \
        jonquil tx replace --account 0 --market 3 --order-id 1 --price 10051 --quantity 7")]
    Replace {
        #[command(flatten)]
        order: OrderName,
        /// Only explains that an order keeps its ID
        #[arg(long, hide = true)]
        new_order_id: Option<OrderId>,
        #[command(flatten)]
        limit: OrderLimit,
        /// Fail if the new order crosses the book; gives the transaction the priority of a cancel
        #[arg(long)]
        post_only: bool,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Lower the quantity of an open order, which keeps its queue position
    #[command(after_help = "Example:\n  jonquil tx reduce --account 0 --market 3 --order-id 1 --quantity 4")]
    Reduce {
        #[command(flatten)]
        order: OrderName,
        /// The most that remains unfilled
        #[arg(long)]
        quantity: Amount,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Cancel an open order
    #[command(after_help = "Example:\n  jonquil tx cancel --account 0 --market 3 --order-id 1")]
    Cancel {
        #[command(flatten)]
        order: OrderName,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Cancel the open orders of the account, in one market or in all
    #[command(after_help = "Example:\n  jonquil tx cancel-all --account 0 --market 3")]
    CancelAll {
        /// Number of the market, or symbol of its asset [default: all markets]
        #[arg(long)]
        market: Option<String>,
        /// Keep the orders whose ID is lower
        #[arg(long, value_name = "ID", default_value_t = 0)]
        from_order_id: OrderId,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Cancel all orders of the account at a block time, unless this is renewed or cleared before
    #[command(after_help = "Example:\n  jonquil tx schedule-cancel --account 0 --after 5s")]
    ScheduleCancel {
        /// Time from now to the deadline
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, required_unless_present = "clear")]
        after: Option<Duration>,
        /// Remove the deadline
        #[arg(long, conflicts_with = "after")]
        clear: bool,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Place, replace and cancel up to 221 orders in one transaction, with a result for each
    #[command(after_help = BATCH_EXAMPLE)]
    Batch {
        /// JSON list of place, replace, reduce, cancel, cancel_all and schedule_cancel operations; - is standard input
        #[arg(value_name = "FILE")]
        items: PathBuf,
        /// per_item, where the other items stand if one fails, or all_or_nothing
        #[arg(long, default_value = "per_item")]
        mode: BatchMode,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Let another key place, replace and cancel orders for the account
    #[command(after_help = "Example:\n  jonquil tx grant-key --account 0 --trade-key \"$BOT_ADDRESS\"\n  \
        jonquil tx cancel-all --key bot.key --trade-for 0")]
    GrantKey(TradeKeyArguments),
    /// Revoke a trade key; its orders stay open
    #[command(after_help = "Example:\n  jonquil tx revoke-key --account 0 --trade-key \"$BOT_ADDRESS\"")]
    RevokeKey(TradeKeyArguments),
    /// Pay the fees and deposits of another account, up to a limit. It replaces an earlier allowance
    #[command(
        after_help = "Example:\n  jonquil tx grant-allowance --key bank.key --to \"$ALICE\" --limit \"1 USDC\"\n  \
        jonquil tx cancel-all --key alice.key --sponsor \"$BANK\""
    )]
    GrantAllowance {
        /// The sponsored account
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountName,
        /// Limit on the fees and the outstanding deposits together, in asset 0
        #[arg(long, value_name = "AMOUNT")]
        limit: Amount,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Revoke an allowance; its deposits still return to the sponsor
    #[command(after_help = "Example:\n  jonquil tx revoke-allowance --key bank.key --to \"$ALICE\"")]
    RevokeAllowance {
        /// The sponsored account
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountName,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Show what a signed transaction does. Needs no network
    #[command(
        after_help = "Example:\n  jonquil tx transfer --account 0 --to 1 --amount 100 --sign-only | jonquil tx decode -"
    )]
    Decode(DecodeArguments),
    /// Submit a signed transaction. It executes at most once, however often it is submitted
    #[command(after_help = "Example:\n  \
        jonquil tx submit \"$(jonquil tx transfer --account 0 --to 1 --amount 100 --sign-only)\"")]
    Submit {
        /// The output of --sign-only; - is standard input
        #[arg(value_name = "BASE64")]
        transaction: String,
        #[command(flatten)]
        session: SessionOptions,
    },
}

#[derive(Debug, Args)]
pub struct OrderName {
    /// Symbol of the traded asset, or a number: market M trades asset M + 1 against asset 0
    #[arg(long)]
    market: String,
    /// Unique among the open orders of the account
    #[arg(long, value_name = "ID")]
    order_id: OrderId,
}

#[derive(Debug, Args)]
pub struct OrderLimit {
    /// Per whole unit, as in "65000.10 USDC", or the chain's integer
    #[arg(long)]
    price: Amount,
    /// A decimal with a symbol, as in "0.5 BTC", or an integer of the smallest unit
    #[arg(long)]
    quantity: Amount,
}

#[derive(Debug, Args)]
pub struct AmountArguments {
    /// Number or symbol of the asset [default: that of --amount, or for a transfer 0]
    #[arg(long)]
    asset: Option<String>,
    /// A decimal with a symbol, as in "1.5 BTC", or an integer of the smallest unit
    #[arg(long)]
    amount: Amount,
    #[command(flatten)]
    options: SigningOptions,
}

#[derive(Debug, Args)]
pub struct TradeKeyArguments {
    /// Address of the key, or index of a test account
    #[arg(long, value_name = "ACCOUNT")]
    trade_key: AccountName,
    #[command(flatten)]
    options: SigningOptions,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Signing")]
pub struct SigningOptions {
    /// Key file of the sender
    #[arg(long, value_name = "FILE", required_unless_present = "account")]
    key: Option<PathBuf>,
    /// Index of the sender on a test network
    #[arg(long, value_name = "INDEX", conflicts_with = "key")]
    account: Option<u64>,
    /// Sign as a trade key of this account
    #[arg(long, value_name = "ACCOUNT")]
    trade_for: Option<AccountName>,
    /// Grant ID of the trade key [default: read from the chain]
    #[arg(long, value_name = "ID", requires = "trade_for")]
    grant_id: Option<GrantId>,
    /// Pay the fee and the deposits from the allowance of this account, if it covers the fee
    #[arg(long, value_name = "ACCOUNT")]
    sponsor: Option<AccountName>,
    /// Text of up to 4096 bytes
    #[arg(long)]
    memo: Option<String>,
    /// Print the signed transaction, which is valid for 25 s, and do not submit it
    #[arg(long)]
    sign_only: bool,
    #[command(flatten)]
    session: SessionOptions,
}

/// A mint or a burn has no default asset.
fn convert_supply_amount(units: &Units, asset: Option<&str>, amount: &Amount) -> Result<(AssetId, u64)> {
    let asset = asset.or(amount.get_symbol());
    let asset = asset.with_context(|| format!("--amount {amount} has no symbol, so --asset is required"))?;
    Ok(units.convert_amount(Some(asset), amount)?)
}

pub async fn run_transaction(command: TransactionCommand) -> Result<()> {
    match command {
        TransactionCommand::Transfer { to, arguments: AmountArguments { asset, amount, options } } => {
            run_operation(options, |session, units| {
                let (asset, amount) = units.convert_amount(asset.as_deref(), &amount)?;
                Ok(Operation::Transfer { to: session.resolve_address(to)?, asset, amount })
            })
            .await
        }
        TransactionCommand::Mint { to, arguments: AmountArguments { asset, amount, options } } => {
            run_operation(options, |session, units| {
                let (asset, amount) = convert_supply_amount(units, asset.as_deref(), &amount)?;
                Ok(Operation::Mint { to: session.resolve_address(to)?, asset, amount })
            })
            .await
        }
        TransactionCommand::Burn(AmountArguments { asset, amount, options }) => {
            run_operation(options, |_, units| {
                let (asset, amount) = convert_supply_amount(units, asset.as_deref(), &amount)?;
                Ok(Operation::Burn { asset, amount })
            })
            .await
        }
        TransactionCommand::Place { order, side, limit, time_in_force, options } => {
            let (OrderName { market, order_id }, OrderLimit { price, quantity }) = (order, limit);
            run_operation(options, |_, units| {
                let (market, price, quantity) = convert_terms(units, &market, Some(&price), Some(&quantity))?;
                Ok(Operation::Place { market, order_id, side, price, quantity, time_in_force })
            })
            .await
        }
        TransactionCommand::Replace { order, new_order_id, limit, post_only, options } => {
            let (OrderName { market, order_id }, OrderLimit { price, quantity }) = (order, limit);
            let new_order_id = new_order_id.unwrap_or(order_id);
            run_operation(options, |_, units| {
                let (market, price, quantity) = convert_terms(units, &market, Some(&price), Some(&quantity))?;
                Ok(Operation::Replace { market, order_id, new_order_id, price, quantity, post_only })
            })
            .await
        }
        TransactionCommand::Cancel { order: OrderName { market, order_id }, options } => {
            run_operation(options, |_, units| {
                Ok(Operation::Cancel { market: units.find_market(&market)?, order_id })
            })
            .await
        }
        TransactionCommand::CancelAll { market, from_order_id, options } => {
            run_operation(options, |_, units| {
                let market = market.as_deref().map(|name| units.find_market(name)).transpose()?;
                Ok(Operation::CancelAll { market, from_order_id })
            })
            .await
        }
        TransactionCommand::Reduce { order: OrderName { market, order_id }, quantity, options } => {
            run_operation(options, |_, units| {
                let (market, _, quantity) = convert_terms(units, &market, None, Some(&quantity))?;
                Ok(Operation::Reduce { market, order_id, quantity })
            })
            .await
        }
        TransactionCommand::ScheduleCancel { after, options, .. } => {
            let (session, signer) = open_signer(&options).await?;
            verify_clock(&session, &options).await?;
            let deadline = after.map(|after| signer.get_time().map(|time| time + after)).transpose()?;
            let operation = Operation::ScheduleCancel { deadline };
            sign_and_submit(&session, &signer, &options, (operation, Units::default())).await
        }
        TransactionCommand::Batch { items: path, mode, options } => {
            let describe_failure = || format!("cannot read the batch in {}", path.display());
            let items = read_items(&path).with_context(describe_failure)?;
            run_operation(options, |_, units| {
                Ok(Operation::Batch {
                    mode,
                    items: convert_items(units, &items).with_context(describe_failure)?,
                })
            })
            .await
        }
        TransactionCommand::GrantKey(TradeKeyArguments { trade_key, options }) => {
            run_operation(options, |session, _| {
                Ok(Operation::GrantKey { key: session.resolve_address(trade_key)? })
            })
            .await
        }
        TransactionCommand::RevokeKey(TradeKeyArguments { trade_key, options }) => {
            run_operation(options, |session, _| {
                Ok(Operation::RevokeKey { key: session.resolve_address(trade_key)? })
            })
            .await
        }
        TransactionCommand::GrantAllowance { to, limit, options } => {
            run_operation(options, |session, units| {
                let limit = units.get_asset_unit(QUOTE_ASSET).convert_amount(&limit).context("limit")?;
                Ok(Operation::GrantAllowance { account: session.resolve_address(to)?, limit })
            })
            .await
        }
        TransactionCommand::RevokeAllowance { to, options } => {
            run_operation(options, |session, _| {
                Ok(Operation::RevokeAllowance { account: session.resolve_address(to)? })
            })
            .await
        }
        TransactionCommand::Decode(arguments) => decode_transaction(&arguments),
        TransactionCommand::Submit { transaction, session } => {
            submit_transaction(
                &Session::new(&session)?,
                &Units::default(),
                parse_transaction(&transaction)?,
                Client::resubmit_transaction,
            )
            .await
        }
    }
}

async fn find_delegation(session: &Session, account: Address, key: Address) -> Result<Delegation> {
    let answer = session.explain_result(session.client.get_trade_keys(account).await).await?;
    answer.value.find_delegation(key).with_context(|| format!("{key} is not a trade key of {account}"))
}

async fn open_signer(options: &SigningOptions) -> Result<(Session, TransactionSigner)> {
    let session = Session::new(&options.session)?;
    let key = match &options.key {
        Some(path) => read_key_file(path)?,
        None => session.derive_key(options.account.context("pass --key or --account")?)?,
    };
    let mut signer = TransactionSigner::new(key, session.client.get_chain_id());
    if let Some(name) = options.trade_for {
        let account = session.resolve_address(name)?;
        let delegation = match options.grant_id {
            Some(grant_id) => Delegation { account, grant_id },
            None => find_delegation(&session, account, signer.get_address()).await?,
        };
        signer = signer.with_delegation(delegation);
    }
    if let Some(name) = options.sponsor {
        signer = signer.with_sponsor(session.resolve_address(name)?);
    }
    Ok((session, signer))
}

async fn run_operation(
    options: SigningOptions,
    build_operation: impl Fn(&Session, &Units) -> Result<Operation>,
) -> Result<()> {
    let (session, signer) = open_signer(&options).await?;
    let converted = session.convert_input(|units| build_operation(&session, units)).await?;
    sign_and_submit(&session, &signer, &options, converted).await
}

/// With `--sign-only` the command needs no node, and signs by the system clock.
async fn verify_clock(session: &Session, options: &SigningOptions) -> Result<()> {
    if options.sign_only {
        session.client.mark_closed();
    } else {
        session.client.fetch_time().await?;
    }
    Ok(())
}

async fn sign_and_submit(
    session: &Session,
    signer: &TransactionSigner,
    options: &SigningOptions,
    (operation, units): (Operation, Units),
) -> Result<()> {
    let memo = options.memo.as_deref().unwrap_or_default().as_bytes();
    check_payload(&signer.build_payload(operation.clone(), memo).to_bytes())?;
    verify_clock(session, options).await?;
    let window = session.reserve_window(signer)?;
    // As in the library, a signer that does not submit signs version 1, which any relay can decode.
    if options.sign_only {
        let transaction = signer.sign_in_window(operation, memo, window)?;
        let encoded = encode_transaction(&transaction);
        return session.print_result(&json!({"id": transaction.get_id(), "transaction": encoded}), &encoded);
    }
    let transaction = signer.open_session().sign_in_window(operation, memo, window)?;
    submit_transaction(session, &units, transaction, Client::submit_transaction).await
}

fn encode_transaction(transaction: &Transaction) -> String {
    BASE64_STANDARD.encode(transaction.as_bytes())
}

async fn submit_transaction<F: Future<Output = Outcome>>(
    session: &Session,
    units: &Units,
    transaction: Transaction,
    submit: impl FnOnce(&Client, Transaction) -> F,
) -> Result<()> {
    let (id, encoded) = (transaction.get_id(), encode_transaction(&transaction));
    // Printed first, because after an interruption only these bytes give a safe retry or a verified expiry.
    eprintln!("Submitting {id}; if interrupted, continue with: jonquil tx submit {encoded}");
    let operation = Payload::from_bytes(transaction.get_payload()).ok().map(|payload| payload.operation);
    let (status, cause) = match submit(&session.client, transaction).await {
        Outcome::Confirmed(confirmation) => {
            let receipt = print_confirmation(session, &confirmation, units, operation.as_ref())?;
            match receipt.get_failure_reason() {
                Some(reason) => bail!("the transaction is confirmed, but it failed: {reason}"),
                None if receipt.is_incomplete() => {
                    bail!("the transaction is confirmed, but a limit of the block stopped it early")
                }
                None if receipt
                    .get_results()
                    .iter()
                    .any(|it| it.get_failure_reason().is_some() || it.is_incomplete()) =>
                {
                    bail!(
                        "the batch is confirmed, but an item failed or was stopped early; the other items have executed"
                    )
                }
                None => return Ok(()),
            }
        }
        Outcome::Refused(error) => ("refused", error.to_string()),
        Outcome::Expired => ("expired", "no block of its validity window includes it".to_owned()),
        Outcome::Unknown(error) => ("unknown", error.to_string()),
    };
    let value = json!({"id": id, "status": status, "error": cause, "transaction": encoded});
    let text = match status {
        "expired" => format!("{status} {id}"),
        _ => format!("{status} {id}\nTo retry without executing twice:\n  jonquil tx submit {encoded}"),
    };
    session.print_result(&value, text)?;
    bail!("the transaction is {status}: {cause}")
}

fn print_confirmation(
    session: &Session,
    confirmation: &Confirmation,
    units: &Units,
    operation: Option<&Operation>,
) -> Result<Receipt> {
    let (id, height, receipt) =
        (confirmation.transaction_id, confirmation.get_height(), confirmation.decode_receipt()?);
    let text = format!("confirmed {id} at height {height}\n{}", format_receipt(&receipt, units, operation));
    let value = json!({"id": id, "status": "confirmed", "height": height, "blockId": confirmation.get_block_id(),
        "index": confirmation.index, "receipt": receipt});
    session.print_result(&value, text)?;
    Ok(receipt)
}
