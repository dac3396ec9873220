//! The `tx` commands. The exit code is 0 only for a verified confirmation with a successful receipt.

mod receipt;
mod trailing_cancels;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::{Args, Subcommand};
use jonquil_client::{Client, Confirmation, Outcome, TransactionSigner};
use jonquil_exchange::{
    BatchMode, Delegation, GrantId, MarketId, Operation, OrderId, Receipt, Side, TimeInForce,
};
use jonquil_node::read_key_file;
use jonquil_types::{Address, Timestamp, Transaction, strip_byte_order_mark};
use serde_json::{Map, Value, json};

use self::receipt::format_receipt;
use self::trailing_cancels::{sign_trailing_cancels, submit_trailing_cancels};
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
        /// Number or symbol of the asset to send
        #[arg(long, default_value = "0")]
        asset: String,
        /// Integer amount
        #[arg(long)]
        amount: u64,
        #[command(flatten)]
        options: SigningOptions,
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
        arguments: SupplyArguments,
    },
    /// Destroy an amount of the issuer's own free balance
    #[command(after_help = "Example:\n  jonquil tx burn --key issuer.key --asset GOLD --amount 100")]
    Burn(SupplyArguments),
    /// Place a limit order
    #[command(after_help = "Example:\n  \
        jonquil tx place --account 0 --market 3 --order-id 1 --side buy --price 10050 --quantity 7")]
    Place {
        #[command(flatten)]
        order: OrderName,
        /// buy or sell
        #[arg(long)]
        side: Side,
        #[command(flatten)]
        limit: OrderLimit,
        /// gtc, ioc or post_only
        #[arg(long, default_value = "gtc")]
        time_in_force: TimeInForce,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Atomically replace an open order; the new one has the same side and time in force
    #[command(after_help = "Example:\n  \
        jonquil tx replace --account 0 --market 3 --order-id 1 --price 10051 --quantity 7")]
    Replace {
        #[command(flatten)]
        order: OrderName,
        /// Another ID for the new order. Until the replacement is confirmed, cancel both IDs [default: --order-id]
        #[arg(long, value_name = "ID")]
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
        quantity: u64,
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
        /// [default: all markets]
        #[arg(long)]
        market: Option<MarketId>,
        /// Keep the orders whose ID and alias are lower
        #[arg(long, value_name = "ID", default_value_t = 0)]
        from_order_id: OrderId,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Cancel all orders of the account at a block time, unless this is renewed or cleared before
    #[command(after_help = "Example:\n  jonquil tx schedule-cancel --account 0 --after 5s")]
    ScheduleCancel {
        /// Time from now, by the local clock, to the deadline
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, required_unless_present = "clear")]
        after: Option<Duration>,
        /// Remove the deadline
        #[arg(long, conflicts_with = "after")]
        clear: bool,
        #[command(flatten)]
        options: SigningOptions,
    },
    /// Place, replace and cancel up to 100 orders in one transaction, with a result for each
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
    /// Submit a signed transaction. It executes at most once, however often it is submitted
    #[command(after_help = "Example:\n  \
        jonquil tx submit \"$(jonquil tx transfer --account 0 --to 1 --amount 100 --sign-only)\"")]
    Submit {
        /// The output of --sign-only
        #[arg(value_name = "BASE64")]
        transaction: String,
        #[command(flatten)]
        session: SessionOptions,
    },
}

#[derive(Debug, Args)]
pub struct OrderName {
    /// Market M trades asset M + 1 against asset 0
    #[arg(long)]
    market: MarketId,
    /// Unique among the open orders of the account
    #[arg(long, value_name = "ID")]
    order_id: OrderId,
}

#[derive(Debug, Args)]
pub struct OrderLimit {
    /// Units of asset 0 for one unit of the market's asset
    #[arg(long)]
    price: u64,
    /// Units of the market's asset
    #[arg(long)]
    quantity: u64,
}

#[derive(Debug, Args)]
pub struct SupplyArguments {
    /// Number or symbol of the asset
    #[arg(long)]
    asset: String,
    /// Integer amount, whatever the decimals of the asset
    #[arg(long)]
    amount: u64,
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
    /// Text of up to 4096 bytes
    #[arg(long)]
    memo: Option<String>,
    /// Print the signed transaction, which is valid for 25 s, and do not submit it
    #[arg(long)]
    sign_only: bool,
    #[command(flatten)]
    session: SessionOptions,
}

pub async fn run_transaction(command: TransactionCommand) -> Result<()> {
    match command {
        TransactionCommand::Transfer { to, asset, amount, options } => {
            let build_transfer = async |session: &Session| {
                Ok(Operation::Transfer {
                    to: session.resolve_address(to)?,
                    asset: session.resolve_asset(&asset).await?,
                    amount,
                })
            };
            run_operation(options, build_transfer).await
        }
        TransactionCommand::Mint { to, arguments: SupplyArguments { asset, amount, options } } => {
            run_operation(options, async |session| {
                Ok(Operation::Mint {
                    to: session.resolve_address(to)?,
                    asset: session.resolve_asset(&asset).await?,
                    amount,
                })
            })
            .await
        }
        TransactionCommand::Burn(SupplyArguments { asset, amount, options }) => {
            run_operation(options, async |session| {
                Ok(Operation::Burn { asset: session.resolve_asset(&asset).await?, amount })
            })
            .await
        }
        TransactionCommand::Place { order, side, limit, time_in_force, options } => {
            let (OrderName { market, order_id }, OrderLimit { price, quantity }) = (order, limit);
            run_operation(options, async |_| {
                Ok(Operation::Place { market, order_id, side, price, quantity, time_in_force })
            })
            .await
        }
        TransactionCommand::Replace { order, new_order_id, limit, post_only, options } => {
            let (OrderName { market, order_id }, OrderLimit { price, quantity }) = (order, limit);
            let new_order_id = new_order_id.unwrap_or(order_id);
            run_operation(options, async |_| {
                Ok(Operation::Replace { market, order_id, new_order_id, price, quantity, post_only })
            })
            .await
        }
        TransactionCommand::Cancel { order: OrderName { market, order_id }, options } => {
            run_operation(options, async |_| Ok(Operation::Cancel { market, order_id })).await
        }
        TransactionCommand::CancelAll { market, from_order_id, options } => {
            run_operation(options, async |_| Ok(Operation::CancelAll { market, from_order_id })).await
        }
        TransactionCommand::Reduce { order: OrderName { market, order_id }, quantity, options } => {
            run_operation(options, async |_| Ok(Operation::Reduce { market, order_id, quantity })).await
        }
        TransactionCommand::ScheduleCancel { after, options, .. } => {
            let compute_deadline = |after| Timestamp::read_system_clock() + after;
            run_operation(options, async |_| {
                Ok(Operation::ScheduleCancel { deadline: after.map(compute_deadline) })
            })
            .await
        }
        TransactionCommand::Batch { items, mode, options } => {
            let items = read_items(&items)
                .with_context(|| format!("cannot read the batch in {}", items.display()))?;
            run_operation(options, async |_| Ok(Operation::Batch { mode, items })).await
        }
        TransactionCommand::GrantKey(TradeKeyArguments { trade_key, options }) => {
            run_operation(options, async |session| {
                Ok(Operation::GrantKey { key: session.resolve_address(trade_key)? })
            })
            .await
        }
        TransactionCommand::RevokeKey(TradeKeyArguments { trade_key, options }) => {
            run_operation(options, async |session| {
                Ok(Operation::RevokeKey { key: session.resolve_address(trade_key)? })
            })
            .await
        }
        TransactionCommand::Submit { transaction, session } => {
            let bytes =
                BASE64_STANDARD.decode(transaction.trim()).context("the transaction is not base64")?;
            submit_transaction(
                &Session::new(&session)?,
                Transaction::from_bytes(&bytes)?,
                Client::resubmit_transaction,
            )
            .await
        }
    }
}

/// A replacement without `newOrderId` keeps its `orderId`.
fn read_items(path: &Path) -> Result<Vec<Operation>> {
    let text =
        if path == "-" { std::io::read_to_string(std::io::stdin())? } else { std::fs::read_to_string(path)? };
    let items: Vec<Map<String, Value>> = serde_json::from_str(strip_byte_order_mark(&text))?;
    let decode_item = |(index, mut item): (usize, Map<String, Value>)| {
        if item.get("op").is_some_and(|name| name == "replace")
            && let Some(order_id) = item.get("orderId").cloned()
        {
            item.entry("newOrderId").or_insert(order_id);
        }
        serde_json::from_value(item.into()).with_context(|| format!("the item at index {index} is invalid"))
    };
    items.into_iter().enumerate().map(decode_item).collect()
}

async fn find_delegation(session: &Session, account: Address, key: Address) -> Result<Delegation> {
    let answer =
        session.client.get_trade_keys(account).await.map_err(|error| session.explain_error(error.into()))?;
    answer.value.find_delegation(key).with_context(|| format!("{key} is not a trade key of {account}"))
}

async fn run_operation(
    options: SigningOptions,
    build_operation: impl AsyncFnOnce(&Session) -> Result<Operation>,
) -> Result<()> {
    let session = Session::new(&options.session)?;
    let key = match options.key {
        Some(path) => read_key_file(&path)?,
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
    let (operation, memo) = (build_operation(&session).await?, options.memo.unwrap_or_default());
    let window = session.reserve_window()?;
    // As in the library, a signer that does not submit signs version 1, which any relay can decode.
    let transaction = match options.sign_only {
        true => signer.sign_in_window(operation.clone(), memo.as_bytes(), window)?,
        false => signer.open_session().sign_in_window(operation.clone(), memo.as_bytes(), window)?,
    };
    let trailing_cancels = sign_trailing_cancels(&session, &signer, window.valid_from, &operation)?;
    if options.sign_only {
        let encoded = encode_transaction(&transaction);
        return session.print_result(&json!({"id": transaction.get_id(), "transaction": encoded}), &encoded);
    }
    // The caller's transaction is queued first, because the payer may be able to cover only one.
    let (result, trailing_result) = futures_util::future::join(
        submit_transaction(&session, transaction, Client::submit_transaction),
        submit_trailing_cancels(&session, trailing_cancels),
    )
    .await;
    trailing_result.and(result)
}

fn encode_transaction(transaction: &Transaction) -> String {
    BASE64_STANDARD.encode(transaction.as_bytes())
}

async fn submit_transaction<F: Future<Output = Outcome>>(
    session: &Session,
    transaction: Transaction,
    submit: impl FnOnce(&Client, Transaction) -> F,
) -> Result<()> {
    let (id, encoded) = (transaction.get_id(), encode_transaction(&transaction));
    // Printed first, because after an interruption only these bytes give a safe retry or a verified expiry.
    eprintln!("Submitting {id}; if interrupted, continue with: jonquil tx submit {encoded}");
    let (status, cause) = match submit(&session.client, transaction).await {
        Outcome::Confirmed(confirmation) => {
            let receipt = print_confirmation(session, &confirmation)?;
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

pub fn print_confirmation(session: &Session, confirmation: &Confirmation) -> Result<Receipt> {
    let (id, height, receipt) =
        (confirmation.transaction_id, confirmation.get_height(), confirmation.decode_receipt()?);
    let text = format!("confirmed {id} at height {height}\n{}", format_receipt(&receipt));
    let value = json!({"id": id, "status": "confirmed", "height": height, "blockId": confirmation.get_block_id(),
        "index": confirmation.index, "receipt": receipt});
    session.print_result(&value, text)?;
    Ok(receipt)
}
