//! The `watch` commands.

use anyhow::Result;
use clap::{Args, Subcommand};
use jonquil_client::units::Units;
use jonquil_client::{
    AccountFill, AccountOrderEnd, BookStream, BookUpdate, ClientError, Stream, Verified, VerifiedHeader,
};
use jonquil_exchange::{FeeIncome, LevelChange, MarketId, PriceLevel, Side, Trade};
use jonquil_types::{Address, Height};
use serde_json::{Value, json};

use crate::account_entries::{format_entries, format_order_end};
use crate::operation_text::format_terms;
use crate::output::ignore_closed_output;
use crate::session::{AccountName, Session, SessionOptions, warn_outdated_block};
use crate::transaction::receipt::format_fill_fees;

pub const ACCOUNT_EXAMPLE: &str = "Example:\n  jonquil watch account 1 --from-height 1200 --json";

#[derive(Debug, Subcommand)]
pub enum WatchCommand {
    /// Print each block header
    #[command(after_help = "Example:\n  jonquil watch blocks --count 10")]
    Blocks(WatchOptions),
    /// Print the transactions that an account sends and the payments that it receives
    #[command(after_help = ACCOUNT_EXAMPLE)]
    Account {
        /// Address, or index of a test account
        account: AccountName,
        #[command(flatten)]
        options: WatchOptions,
    },
    /// Print the trades of a market or of an account
    #[command(after_help = "Example:\n  jonquil watch fills --market 3")]
    Fills {
        /// Symbol of the traded asset, or a number: market M trades asset M + 1 against asset 0
        #[arg(long, required_unless_present = "account", conflicts_with = "account")]
        market: Option<String>,
        /// Address, or index of a test account
        #[arg(long)]
        account: Option<AccountName>,
        #[command(flatten)]
        options: WatchOptions,
    },
    /// Print each end of an order of an account, with its reason
    #[command(after_help = "Example:\n  jonquil watch order-ends 0 --from-height 1")]
    OrderEnds {
        /// Address, or index of a test account
        account: AccountName,
        #[command(flatten)]
        options: WatchOptions,
    },
    /// Print what each block pays to the fee account
    #[command(after_help = "Example:\n  jonquil watch fees --from-height 1200")]
    Fees(WatchOptions),
    /// Print a snapshot of a book, then its changes; with --from-height, only the changes
    #[command(after_help = "Example:\n  jonquil watch book 3 --json")]
    Book {
        /// Symbol of the traded asset, or a number: market M trades asset M + 1 against asset 0
        market: String,
        #[command(flatten)]
        options: WatchOptions,
    },
}

#[derive(Debug, Args)]
pub struct WatchOptions {
    /// First height to print; to resume, the last printed height plus 1 [default: the next block]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    from_height: Option<u64>,
    /// Exit after printing this many heights [default: run until interrupted]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    #[command(flatten)]
    session: SessionOptions,
}

/// The JSON members and the text lines of one height. A height without lines is not printed.
type Output = (Value, Vec<String>);

pub async fn run_watch(command: WatchCommand) -> Result<()> {
    use WatchCommand::*;
    let (Blocks(options)
    | Fees(options)
    | Account { options, .. }
    | OrderEnds { options, .. }
    | Fills { options, .. }
    | Book { options, .. }) = &command;
    let session = &Session::new(&options.session)?;
    let printer = Printer {
        session,
        count: options.count.unwrap_or(u64::MAX),
        needs_units: !matches!(command, Blocks(_)),
    };
    let result = watch_topic(printer, &command, options.from_height.map(Height)).await;
    session.explain_result(ignore_closed_output(result)).await
}

async fn watch_topic(
    printer: Printer<'_>,
    command: &WatchCommand,
    from_height: Option<Height>,
) -> Result<()> {
    let (session, client) = (printer.session, &printer.session.client);
    match *command {
        WatchCommand::Blocks(_) => {
            printer
                .print_stream(client.subscribe_blocks(from_height).await?, |_, header, ()| {
                    format_block(header)
                })
                .await
        }
        WatchCommand::Fees(_) => {
            printer
                .print_stream(client.subscribe_fees(from_height).await?, |units, _, fees| {
                    format_fees(units, fees)
                })
                .await
        }
        WatchCommand::Account { account, .. } => {
            let stream =
                client.subscribe_confirmations(session.resolve_address(account)?, from_height).await?;
            printer.print_stream(stream, |units, _, entries| format_entries(units, &entries)).await
        }
        WatchCommand::Fills { market: Some(ref name), .. } => {
            let market = session.resolve_market(name).await?;
            let add_market = |trade| AccountFill { market, trade };
            let stream = client.subscribe_market_fills(market, from_height).await?;
            printer
                .print_stream(stream, |units, _, trades| {
                    format_fills(units, None, trades.into_iter().map(add_market).collect())
                })
                .await
        }
        WatchCommand::Fills { account, .. } => {
            let address = session.resolve_address(account.expect("clap requires --market or --account"))?;
            let stream = client.subscribe_account_fills(address, from_height).await?;
            printer.print_stream(stream, |units, _, fills| format_fills(units, Some(address), fills)).await
        }
        WatchCommand::OrderEnds { account, .. } => {
            let stream = client.subscribe_order_ends(session.resolve_address(account)?, from_height).await?;
            printer.print_stream(stream, |units, _, ends| format_order_ends(units, ends)).await
        }
        WatchCommand::Book { market: ref name, .. } => {
            let market = session.resolve_market(name).await?;
            let format_update =
                |units: &Units, _: &VerifiedHeader, update| format_book(units, market, update);
            if from_height.is_some() {
                let stream = client.subscribe_book_changes(market, from_height).await?;
                printer
                    .print_stream(stream, |units, header, it| {
                        format_update(units, header, BookUpdate::Changes(it))
                    })
                    .await
            } else {
                let stream = client.subscribe_book(market).await?;
                printer
                    .print_updates(
                        stream,
                        BookStream::receive_update,
                        BookStream::get_outdated_header,
                        format_update,
                    )
                    .await
            }
        }
    }
}

struct Printer<'a> {
    session: &'a Session,
    count: u64,
    needs_units: bool,
}

impl Printer<'_> {
    async fn print_stream<T>(
        self,
        stream: Stream<T>,
        format: impl Fn(&Units, &VerifiedHeader, T) -> Output,
    ) -> Result<()> {
        self.print_updates(stream, Stream::receive_update, Stream::get_outdated_header, format).await
    }

    async fn print_updates<S, T>(
        mut self,
        mut stream: S,
        receive_update: impl AsyncFn(&mut S) -> Result<Verified<T>, ClientError>,
        get_outdated_header: fn(&S) -> Option<&VerifiedHeader>,
        format: impl Fn(&Units, &VerifiedHeader, T) -> Output,
    ) -> Result<()> {
        let (mut units, mut units_epoch) = (Units::default(), None);
        let mut is_outdated = get_outdated_header(&stream).map(warn_outdated_block).is_some();
        while self.count > 0 {
            let Verified { header, value } = receive_update(&mut stream).await?;
            let was_outdated = std::mem::replace(&mut is_outdated, get_outdated_header(&stream).is_some());
            if is_outdated && !was_outdated {
                warn_outdated_block(&header);
            }
            let epoch = Some(self.session.client.get_verifier().get_epoch());
            // A failed read must not end the stream. Until one succeeds, the lines have integers without symbols.
            if self.needs_units && units_epoch != epoch {
                let result = self.session.get_output_units().await;
                (units, units_epoch) = result.map(|units| (units, epoch)).unwrap_or_default();
            }
            let (mut value, lines) = format(&units, &header, value);
            if !lines.is_empty() {
                let height = header.get_height();
                (value["height"], value["time"]) = (json!(height), json!(header.header.time));
                value["outdated"] = json!(is_outdated);
                let text: String = lines.iter().map(|line| format!("{height}  {line}\n")).collect();
                // Only the stream decides whether a line is outdated.
                self.session.client.take_outdated_header();
                self.session.print_result(&value, text)?;
                self.count -= 1;
            }
        }
        Ok(())
    }
}

fn format_block(VerifiedHeader { header, block_id, .. }: &VerifiedHeader) -> Output {
    let (proposer, count) = (header.proposer, header.transaction_count);
    let line = format!("block {block_id}  proposer {proposer}  {count} transactions");
    (json!({"blockId": block_id, "proposer": proposer, "transactionCount": count}), vec![line])
}

fn format_fees(units: &Units, fees: Vec<FeeIncome>) -> Output {
    let format_income = |FeeIncome { account, asset, amount }: &FeeIncome| {
        format!("{} to {account}", units.describe_amount(*asset, *amount))
    };
    (json!({"fees": fees}), fees.iter().map(format_income).collect())
}

/// A line has the role and the side of `account`, or else of the taker.
fn format_fills(units: &Units, account: Option<Address>, fills: Vec<AccountFill>) -> Output {
    let format_fill = |AccountFill { market, trade }: &AccountFill| {
        let Trade { quantity, price, taker, taker_order_id, maker, maker_order_id, .. } = trade;
        let (side, role) = match account {
            Some(account) if account == *maker => (trade.maker_side, "maker"),
            _ => (trade.maker_side.get_opposite(), "taker"),
        };
        let terms = format_terms(units, *market, *price, *quantity);
        let fees = format_fill_fees(units, Some(*market), trade.maker_side, trade.fees);
        let line = format!(
            "market {market}  {side} {terms} as {role}  \
             taker {taker} order {taker_order_id}  maker {maker} order {maker_order_id}  {fees}"
        );
        line.trim_end().to_owned()
    };
    (json!({"fills": fills}), fills.iter().map(format_fill).collect())
}

fn format_order_ends(units: &Units, ends: Vec<AccountOrderEnd>) -> Output {
    (json!({"orderEnds": ends}), ends.iter().map(|end| format_order_end(units, end)).collect())
}

fn format_book(units: &Units, market: MarketId, update: BookUpdate) -> Output {
    let format_level = |side, price: u64, quantity: u128, order_count| {
        let price = units.get_price_unit(market).format_amount(price);
        let quantity = units.get_quantity_unit(market).format_amount(quantity);
        let name = if side == Side::Buy { "bid" } else { "ask" };
        format!("{name} {price}  quantity {quantity}  orders {order_count}")
    };
    let lines = match &update {
        BookUpdate::Snapshot(book) => {
            let asks = book.asks.iter().rev().map(|level| (Side::Sell, level));
            let levels = asks.chain(book.bids.iter().map(|level| (Side::Buy, level)));
            let lines = levels.map(|(side, &PriceLevel { price, quantity, order_count })| {
                format_level(side, price, quantity, order_count)
            });
            std::iter::once("snapshot".to_owned()).chain(lines).collect()
        }
        BookUpdate::Changes(changes) => (changes.iter())
            .map(|&LevelChange { side, price, quantity, order_count }| {
                format_level(side, price, quantity, order_count)
            })
            .collect(),
    };
    (json!(update), lines)
}
