//! The `tx` commands. The exit code is 0 only for a verified confirmation with a successful receipt.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::{Args, Subcommand};
use jonquil_client::{Confirmation, Outcome, TransactionSigner};
use jonquil_exchange::{AssetId, MarketId, Operation, OrderId, Receipt, Side, TimeInForce};
use jonquil_node::read_key_file;
use jonquil_types::Transaction;
use serde_json::json;

use crate::output::{build_row, format_table};
use crate::session::{AccountName, Session, SessionOptions};

pub const TRANSFER_EXAMPLE: &str =
    "Example:\n  jonquil tx transfer --genesis net/genesis.json --account 0 --to 1 --amount 100";

#[derive(Debug, Subcommand)]
pub enum TransactionCommand {
    /// Send an amount to another account
    #[command(after_help = TRANSFER_EXAMPLE)]
    Transfer {
        /// Address, or index of a test account
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountName,
        /// Asset to send
        #[arg(long, default_value_t = 0)]
        asset: AssetId,
        /// Integer amount
        #[arg(long)]
        amount: u64,
        #[command(flatten)]
        options: SigningOptions,
    },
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
        jonquil tx replace --account 0 --market 3 --order-id 1 --new-order-id 2 --price 10051 --quantity 7")]
    Replace {
        #[command(flatten)]
        order: OrderName,
        /// ID of the new order [default: --order-id]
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
    /// Cancel an open order
    #[command(after_help = "Example:\n  jonquil tx cancel --account 0 --market 3 --order-id 2")]
    Cancel {
        #[command(flatten)]
        order: OrderName,
        #[command(flatten)]
        options: SigningOptions,
    },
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
#[command(next_help_heading = "Signing")]
pub struct SigningOptions {
    /// Key file of the sender
    #[arg(long, value_name = "FILE", required_unless_present = "account")]
    key: Option<PathBuf>,
    /// Index of the sender on a test network
    #[arg(long, value_name = "INDEX", conflicts_with = "key")]
    account: Option<u64>,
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
            let build_transfer = |session: &Session| {
                Ok(Operation::Transfer { to: session.resolve_address(to)?, asset, amount })
            };
            run_operation(options, build_transfer).await
        }
        TransactionCommand::Place { order, side, limit, time_in_force, options } => {
            let (OrderName { market, order_id }, OrderLimit { price, quantity }) = (order, limit);
            run_operation(options, |_| {
                Ok(Operation::Place { market, order_id, side, price, quantity, time_in_force })
            })
            .await
        }
        TransactionCommand::Replace { order, new_order_id, limit, post_only, options } => {
            let (OrderName { market, order_id }, OrderLimit { price, quantity }) = (order, limit);
            let new_order_id = new_order_id.unwrap_or(order_id);
            run_operation(options, |_| {
                Ok(Operation::Replace { market, order_id, new_order_id, price, quantity, post_only })
            })
            .await
        }
        TransactionCommand::Cancel { order: OrderName { market, order_id }, options } => {
            run_operation(options, |_| Ok(Operation::Cancel { market, order_id })).await
        }
        TransactionCommand::Submit { transaction, session } => {
            let bytes =
                BASE64_STANDARD.decode(transaction.trim()).context("the transaction is not base64")?;
            submit_transaction(&Session::new(&session)?, Transaction::from_bytes(&bytes)?).await
        }
    }
}

async fn run_operation(
    options: SigningOptions,
    build_operation: impl FnOnce(&Session) -> Result<Operation>,
) -> Result<()> {
    let session = Session::new(&options.session)?;
    let key = match options.key {
        Some(path) => read_key_file(&path)?,
        None => session.derive_key(options.account.context("pass --key or --account")?)?,
    };
    let signer = TransactionSigner::new(key, session.client.get_chain_id());
    let transaction =
        signer.sign_operation(build_operation(&session)?, options.memo.unwrap_or_default().as_bytes())?;
    if options.sign_only {
        let encoded = BASE64_STANDARD.encode(transaction.as_bytes());
        return session.print_result(&json!({"id": transaction.get_id(), "transaction": encoded}), &encoded);
    }
    submit_transaction(&session, transaction).await
}

async fn submit_transaction(session: &Session, transaction: Transaction) -> Result<()> {
    let (id, encoded) = (transaction.get_id(), BASE64_STANDARD.encode(transaction.as_bytes()));
    // Printed first, so that the user can look the transaction up after an interruption.
    eprintln!("Submitting {id}");
    let (status, cause) = match session.client.submit_transaction(transaction).await {
        Outcome::Confirmed(confirmation) => {
            match print_confirmation(session, &confirmation)?.get_failure_reason() {
                Some(reason) => bail!("the transaction is confirmed, but it failed: {reason}"),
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
    let mut text = format!("confirmed {id} at height {height}\n");
    match &receipt {
        Receipt::Failure { reason } => text += &format!("failure: {reason}\n"),
        Receipt::Success { fills, self_trade_order_ids, resting_quantity } => {
            text += "success\n";
            if *resting_quantity > 0 {
                text += &format!("resting quantity: {resting_quantity}\n");
            }
            if !self_trade_order_ids.is_empty() {
                text += &format!("cancelled to prevent a self-trade: {self_trade_order_ids:?}\n");
            }
            if !fills.is_empty() {
                let rows = fills
                    .iter()
                    .map(|fill| build_row![fill.price, fill.quantity, fill.maker, fill.maker_order_id]);
                text += &format_table(["price", "quantity", "maker", "maker order"], rows);
            }
        }
    }
    let value = json!({"id": id, "status": "confirmed", "height": height, "blockId": confirmation.get_block_id(),
        "index": confirmation.index, "receipt": receipt});
    session.print_result(&value, text)?;
    Ok(receipt)
}
