//! The `query` commands.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use jonquil_client::units::Units;
use jonquil_client::{
    BlockDetail, ClientError, ErrorKind, HistoryRange, TransactionLookup, Verified, VerifiedHeader,
};
use jonquil_exchange::{
    CLOCK_SKEW_ALLOWANCE, MAX_QUERY_LIMIT, OpenOrder, OrderId, Position, PriceLevel, QUOTE_ASSET,
};
use jonquil_types::{Header, Height, Timestamp, TransactionId};
use serde::Serialize;
use serde_json::{Value, json};

use crate::account_entries::{format_entries, format_order_end};
use crate::history_csv::{COLUMN_NAMES, print_rows};
use crate::output::{build_row, format_table, ignore_closed_output};
use crate::parameters::format_parameters;
use crate::session::{AccountName, Session, SessionOptions};
use crate::transaction::decoding::{build_details_json, format_details};

pub const ACCOUNT_EXAMPLE: &str = "Example:\n  jonquil query account 1 --genesis net/genesis.json";
/// A node that was killed rebuilds the newest part of its transaction index after it has become active.
const LOOKUP_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const LOOKUP_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const RANGE_END_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Subcommand)]
pub enum QueryCommand {
    /// Show the free and held balances of an account
    #[command(after_help = ACCOUNT_EXAMPLE)]
    Account {
        /// Address, or index of a test account
        account: AccountName,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Show the transactions that an account sent and the payments that it received, newest first
    #[command(after_help = "Example:\n  jonquil query history 1 --limit 20\n  \
        jonquil query history 1 --from-time 2027-01-08T00:00:00Z --to-time 2027-01-08T23:59:59.999999Z --csv > day.csv")]
    History {
        /// Print the whole range as CSV instead of one page
        #[arg(long, conflicts_with_all = ["json", "limit"])]
        csv: bool,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show how the orders of an account have ended, newest first. A page may be empty
    #[command(after_help = "Example:\n  jonquil query order-history 1 --limit 20")]
    OrderHistory(PageArguments),
    /// Show the best price levels of a market
    #[command(after_help = "Example:\n  jonquil query book 3 --depth 5")]
    Book {
        /// Symbol of the traded asset, or a number: market M trades asset M + 1 against asset 0
        market: String,
        /// Levels per side
        #[arg(long, default_value_t = 10, value_parser = build_limit_parser())]
        depth: u32,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Show the open orders of an account
    #[command(after_help = "Example:\n  jonquil query orders 0 --limit 20")]
    Orders {
        /// Address, or index of a test account
        account: AccountName,
        /// Show the orders with a greater ID
        #[arg(long, value_name = "ID")]
        after: Option<OrderId>,
        /// Show only this many. The pages of several commands may be of different heights [default: all]
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
        limit: Option<u32>,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Show an open order. `query order-history` shows why one has ended
    #[command(after_help = "Example:\n  jonquil query order 0 17")]
    Order {
        /// Address, or index of a test account
        account: AccountName,
        /// The ID that the account has given the order
        order_id: OrderId,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Show the keys that can trade for an account
    #[command(after_help = "Example:\n  jonquil query keys 0")]
    Keys {
        /// Address, or index of a test account
        account: AccountName,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Show what a sponsor has paid for an account, and what remains of its allowance
    #[command(after_help = "Example:\n  jonquil query allowance \"$ALICE\" --sponsor \"$BANK\"")]
    Allowance {
        /// Address, or index of a test account
        account: AccountName,
        /// The account that has granted the allowance
        #[arg(long, value_name = "ACCOUNT")]
        sponsor: AccountName,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Show when `tx schedule-cancel` cancels the orders of an account
    #[command(after_help = "Example:\n  jonquil query cancel-deadline 0")]
    CancelDeadline {
        /// Address, or index of a test account
        account: AccountName,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Show the assets with their supplies, the markets, the fee, the state limits and the block interval
    #[command(after_help = "Example:\n  jonquil query parameters")]
    Parameters {
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Show the status of a transaction, and its signer, operation, memo, fee and receipt
    #[command(after_help = "Example:\n  jonquil query transaction \"$TRANSACTION_ID\" --json")]
    Transaction {
        /// 64 hexadecimal digits
        id: TransactionId,
        /// Start of its validity window, as `tx decode` prints it. Earlier blocks are then neither searched nor needed
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        valid_from: Option<Timestamp>,
        #[command(flatten)]
        session: SessionOptions,
    },
    /// Show a block header
    #[command(after_help = "Example:\n  jonquil query block 12 --transactions")]
    Block {
        /// Height of the block [default: the latest]
        height: Option<u64>,
        /// Show the last block up to this UTC time, such as 2027-01-09T12:00:00Z
        #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "height")]
        at_time: Option<Timestamp>,
        /// Also list the transaction IDs
        #[arg(long)]
        transactions: bool,
        /// Also show each transaction, as `query transaction` does
        #[arg(long, conflicts_with = "transactions")]
        full: bool,
        #[command(flatten)]
        session: SessionOptions,
    },
}

#[derive(Debug, Args)]
pub struct PageArguments {
    /// Address, or index of a test account
    account: AccountName,
    /// Continue at this entry, as printed by the previous page
    #[arg(long, value_name = "HEIGHT:INDEX")]
    cursor: Option<Position>,
    /// Omit the blocks below this height
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<u64>,
    /// Omit the blocks above this height
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<u64>,
    /// Omit the blocks before this UTC time, such as 2027-01-09T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from_time: Option<Timestamp>,
    /// Omit the blocks after this UTC time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to_time: Option<Timestamp>,
    /// Most entries per page. For orders, an entry is one market of one block
    #[arg(long, default_value_t = 100, value_parser = build_limit_parser())]
    limit: u32,
    #[command(flatten)]
    session: SessionOptions,
}

fn build_limit_parser() -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(1..=i64::from(MAX_QUERY_LIMIT))
}

fn parse_time(text: &str) -> Result<Timestamp> {
    Ok(Timestamp(0) + humantime::parse_rfc3339(text)?.duration_since(std::time::UNIX_EPOCH)?)
}

impl PageArguments {
    /// Whether this is the first page of a range with an end.
    fn needs_range_end(&self) -> bool {
        let range = self.get_range();
        self.cursor.is_none() && (range.to_height.is_some() || range.to_time.is_some())
    }

    /// `header` is that of the page.
    fn report_incomplete_range(&self, header @ Header { height, time, .. }: &Header) {
        if self.needs_range_end() && !self.get_range().is_complete_at(header) {
            eprintln!(
                "The history ends at block {height} of {}, before the end of its range",
                time.to_rfc3339()
            );
        }
    }

    fn get_range(&self) -> HistoryRange {
        let [from_height, to_height] = [self.from_height, self.to_height].map(|height| height.map(Height));
        HistoryRange { from_height, to_height, from_time: self.from_time, to_time: self.to_time }
    }
}

pub async fn run_query(command: QueryCommand) -> Result<()> {
    use QueryCommand::*;
    let (Account { session, .. }
    | History { page: PageArguments { session, .. }, .. }
    | OrderHistory(PageArguments { session, .. })
    | Book { session, .. }
    | Orders { session, .. }
    | Order { session, .. }
    | Allowance { session, .. }
    | Keys { session, .. }
    | Parameters { session }
    | CancelDeadline { session, .. }
    | Transaction { session, .. }
    | Block { session, .. }) = &command;
    let session = &Session::new(session)?;
    let result = match command {
        Account { account, .. } => show_account(session, account).await,
        OrderHistory(page) => show_order_history(session, &page).await,
        History { csv: true, page } => ignore_closed_output(export_history(session, &page).await),
        History { csv: false, page } => show_history(session, &page).await,
        Book { market, depth, .. } => show_book(session, &market, depth).await,
        Orders { account, after, limit, .. } => {
            show_orders(session, account, after, limit.unwrap_or(u32::MAX)).await
        }
        Order { account, order_id, .. } => show_order(session, account, order_id).await,
        Allowance { account, sponsor, .. } => show_allowance(session, account, sponsor).await,
        Keys { account, .. } => show_keys(session, account).await,
        CancelDeadline { account, .. } => show_cancel_deadline(session, account).await,
        Parameters { .. } => show_parameters(session).await,
        Transaction { id, valid_from, .. } => show_transaction(session, id, valid_from).await,
        Block { at_time: Some(time), transactions, full, .. } => {
            async {
                let Verified { header, value: height } = session.client.get_height_at_time(time).await?;
                if header.header.time < time {
                    eprintln!("Block {height} is the latest, so a later one can still precede --at-time");
                }
                anyhow::ensure!(
                    height > Height(0),
                    "--at-time {} precedes the first block",
                    time.to_rfc3339()
                );
                show_block(session, Some(height), select_detail(transactions, full)).await
            }
            .await
        }
        Block { height, transactions, full, .. } => {
            show_block(session, height.map(Height), select_detail(transactions, full)).await
        }
    };
    session.explain_result(result).await
}

fn print_verified(session: &Session, answer: &Verified<impl Serialize>, text: String) -> Result<()> {
    let text = format!("verified at height {}\n{text}", answer.get_height());
    print_latest(session, &answer.header, serde_json::to_value(&answer.value)?, text)
}

/// Prints the result of a read of the latest state, which is that of `header`.
fn print_latest(session: &Session, header: &VerifiedHeader, mut value: Value, text: String) -> Result<()> {
    let Header { height, time, .. } = &header.header;
    // The session sets `outdated` if the read was.
    (value["height"], value["time"], value["outdated"]) = (json!(height), json!(time), json!(false));
    session.print_result(&value, text)
}

async fn show_account(session: &Session, name: AccountName) -> Result<()> {
    let answer = session.client.get_account(session.resolve_address(name)?).await?;
    let balances = &answer.value.balances;
    let units = session.get_output_units().await?;
    let rows = balances.iter().map(|balance| {
        let unit = units.get_asset_unit(balance.asset);
        build_row![balance.asset, unit.format_amount(balance.free), unit.format_amount(balance.held)]
    });
    let table = if balances.is_empty() {
        "no balances".to_owned()
    } else {
        format_table(["asset", "free", "held"], rows)
    };
    print_verified(session, &answer, format!("account {}\n{table}", answer.value.address))
}

async fn show_history(
    session: &Session,
    arguments @ &PageArguments { account, cursor, limit, .. }: &PageArguments,
) -> Result<()> {
    let (address, range) = (session.resolve_address(account)?, arguments.get_range());
    if arguments.needs_range_end() {
        session.fetch_range_header(range).await?;
    }
    let Verified { header, value: page } =
        session.client.get_account_history_in_range(address, range, cursor, limit).await?;
    arguments.report_incomplete_range(&header.header);
    let (value, lines) = format_entries(&session.get_output_units().await?, &page.entries);
    let headers = page.entries.iter().map(|entry| &entry.confirmation.header.header);
    let text: String = headers
        .zip(lines)
        .map(|(header, line)| format!("{}  {}  {line}\n", header.height, header.time.to_rfc3339()))
        .collect();
    print_page(session, &header, cursor, page.next_cursor, value, text)
}

/// Waits for the last block of `range`, unless that is in the future. A CSV file has no height that would show that its
/// node was behind.
async fn wait_for_range_end(session: &Session, range: HistoryRange) -> Result<()> {
    let mut header = session.fetch_range_header(range).await?;
    // The local clock may be slow.
    let future_time = Timestamp::read_system_clock().max(header.header.time) + CLOCK_SKEW_ALLOWANCE;
    if range.to_height.is_none() && range.to_time.is_some_and(|time| time > future_time) {
        return Ok(());
    }
    let mut blocks = session.client.subscribe_blocks(Some(header.get_height() + 1)).await?;
    let deadline = tokio::time::Instant::now() + RANGE_END_TIMEOUT;
    while !range.is_complete_at(&header.header) && header.header.time < future_time {
        let Header { height, time, .. } = header.header;
        let describe_failure =
            || format!("the range ends after block {height} of {}, the last known one", time.to_rfc3339());
        let update = tokio::time::timeout_at(deadline, blocks.receive_update()).await;
        header = update.with_context(describe_failure)?.with_context(describe_failure)?.header;
    }
    Ok(())
}

/// Writes each page on another thread while it reads the next. A failure leaves the rows of the earlier pages, and names
/// the cursor that continues them.
async fn export_history(session: &Session, arguments: &PageArguments) -> Result<()> {
    let (address, range) = (session.resolve_address(arguments.account)?, arguments.get_range());
    if arguments.needs_range_end() {
        wait_for_range_end(session, range).await?;
    }
    let read_page =
        |cursor| session.client.get_account_history_in_range(address, range, cursor, MAX_QUERY_LIMIT);
    let Verified { header, value: mut page } = read_page(arguments.cursor).await?;
    arguments.report_incomplete_range(&header.header);
    // Read after the newest entries, so that they cover every asset of those.
    let units = Arc::new(session.get_output_units().await?);
    session.print_result(&Value::Null, COLUMN_NAMES.join(","))?;
    loop {
        let units = units.clone();
        let write_task = tokio::task::spawn_blocking(move || print_rows(&units, &page.entries));
        let Some(cursor) = page.next_cursor else { return write_task.await? };
        let next_page = read_page(Some(cursor)).await;
        write_task.await??;
        page = next_page
            .inspect_err(|_| eprintln!("The export is incomplete; continue it with --cursor {cursor}"))?
            .value;
    }
}

async fn show_order_history(
    session: &Session,
    arguments @ &PageArguments { account, cursor, limit, .. }: &PageArguments,
) -> Result<()> {
    let (address, range) = (session.resolve_address(account)?, arguments.get_range());
    if arguments.needs_range_end() {
        session.fetch_range_header(range).await?;
    }
    let Verified { header, value: page } =
        session.client.get_order_history_in_range(address, range, cursor, limit).await?;
    arguments.report_incomplete_range(&header.header);
    let units = session.get_output_units().await?;
    let text =
        page.entries.iter().map(|it| format!("{}  {}\n", it.height, format_order_end(&units, it))).collect();
    print_page(session, &header, cursor, page.next_cursor, json!({"orderEnds": page.entries}), text)
}

fn print_page(
    session: &Session,
    header: &VerifiedHeader,
    cursor: Option<Position>,
    next_cursor: Option<Position>,
    mut value: Value,
    mut text: String,
) -> Result<()> {
    (value["height"], value["nextCursor"]) = (json!(header.get_height()), json!(next_cursor));
    text += &match next_cursor {
        Some(cursor) => format!("next page: --cursor {cursor}"),
        None => "end of the history".to_owned(),
    };
    if cursor.is_some() {
        session.print_result(&value, text)
    } else {
        print_latest(session, header, value, text)
    }
}

async fn show_book(session: &Session, market_name: &str, depth: u32) -> Result<()> {
    let market = session.resolve_market(market_name).await?;
    let answer = session.client.get_order_book(market, depth).await?;
    let units = session.get_output_units().await?;
    let format_level = |side: &str, level: &PriceLevel| {
        let price = units.get_price_unit(market).format_amount(level.price);
        build_row![
            side,
            price,
            units.get_quantity_unit(market).format_amount(level.quantity),
            level.order_count
        ]
    };
    let asks = answer.value.asks.iter().rev().map(|level| format_level("ask", level));
    let bids = answer.value.bids.iter().map(|level| format_level("bid", level));
    print_verified(session, &answer, format_table(["side", "price", "quantity", "orders"], asks.chain(bids)))
}

fn format_orders(units: &Units, orders: &[OpenOrder]) -> String {
    let rows = orders.iter().map(|order| {
        let price = units.get_price_unit(order.market).format_amount(order.price);
        let quantity = units.get_quantity_unit(order.market).format_amount(order.quantity);
        build_row![order.order_id, order.market, order.side, price, quantity, order.time_in_force]
    });
    format_table(["order", "market", "side", "price", "quantity", "time in force"], rows)
}

async fn show_orders(session: &Session, name: AccountName, after: Option<OrderId>, limit: u32) -> Result<()> {
    let answer = session.client.get_open_orders(session.resolve_address(name)?, after, limit).await?;
    let mut text = format_orders(&session.get_output_units().await?, &answer.value.orders);
    if let Some(last) = answer.value.orders.last().filter(|_| answer.value.has_more) {
        text += &format!("next page: --after {}", last.order_id);
    }
    print_verified(session, &answer, text)
}

async fn show_order(session: &Session, name: AccountName, order_id: OrderId) -> Result<()> {
    let Verified { header, value } =
        session.client.get_order(session.resolve_address(name)?, order_id).await?;
    let text = match value {
        Some(order) => format_orders(&session.get_output_units().await?, &[order]),
        None => format!("order {order_id} is not open"),
    };
    print_verified(session, &Verified { header, value: json!({"order": value}) }, text)
}

async fn show_keys(session: &Session, name: AccountName) -> Result<()> {
    let answer = session.client.get_trade_keys(session.resolve_address(name)?).await?;
    let rows = answer.value.keys.iter().map(|trade_key| build_row![trade_key.key, trade_key.grant_id]);
    print_verified(session, &answer, format_table(["trade key", "grant ID"], rows))
}

async fn show_allowance(session: &Session, name: AccountName, sponsor: AccountName) -> Result<()> {
    let (address, sponsor) = (session.resolve_address(name)?, session.resolve_address(sponsor)?);
    let Verified { header, value } = session.client.get_allowance(address, sponsor).await?;
    let units = session.get_output_units().await?;
    let text = value.map_or("no allowance".to_owned(), |it| {
        let amounts = [it.limit, it.fees, it.deposits, it.get_available_amount()];
        let row = amounts.map(|amount| units.get_asset_unit(QUOTE_ASSET).format_amount(amount));
        format_table(["limit", "fees", "deposits", "available"], [row])
    });
    print_verified(session, &Verified { header, value: json!({"allowance": value}) }, text)
}

async fn show_cancel_deadline(session: &Session, name: AccountName) -> Result<()> {
    let answer = session.client.get_cancel_deadline(session.resolve_address(name)?).await?;
    let block_time = answer.header.header.time;
    let text = answer.value.deadline.map_or("no deadline".to_owned(), |deadline| {
        let distance = humantime::format_duration(deadline.get_distance(block_time));
        if deadline > block_time {
            format!("deadline in {distance}")
        } else {
            format!("deadline passed {distance} ago")
        }
    });
    print_verified(session, &answer, text)
}

pub async fn show_parameters(session: &Session) -> Result<()> {
    // Just after a change, the nodes may be repeating their handshake.
    let answer = wait_for_nodes(async || session.client.get_parameters().await).await?;
    print_verified(session, &answer, format_parameters(&answer.value))
}

/// Retries while the nodes answer `NodeBehind`, for at most `LOOKUP_RETRY_TIMEOUT`.
async fn wait_for_nodes<T>(look_up: impl AsyncFn() -> Result<T, ClientError>) -> Result<T> {
    let deadline = Instant::now() + LOOKUP_RETRY_TIMEOUT;
    loop {
        let result = look_up().await;
        let rpc_error = result.as_ref().err().and_then(|error| error.get_rpc_error());
        if rpc_error.is_none_or(|error| error.kind != ErrorKind::NodeBehind) || Instant::now() >= deadline {
            return Ok(result?);
        }
        tokio::time::sleep(LOOKUP_RETRY_INTERVAL).await;
    }
}

async fn show_transaction(session: &Session, id: TransactionId, valid_from: Option<Timestamp>) -> Result<()> {
    let status =
        match wait_for_nodes(async || session.client.get_transaction_details(id, valid_from).await).await? {
            TransactionLookup::Confirmed(details) => {
                let mut value = build_details_json(&details);
                (value["status"], value["blockId"]) =
                    (json!("confirmed"), json!(details.confirmation.get_block_id()));
                // A node that serves no current state can still prove a confirmation, which then has integers.
                let units = session.get_output_units().await.unwrap_or_default();
                return session.print_result(&value, format_details(&units, &details));
            }
            TransactionLookup::Pending => "pending",
            TransactionLookup::Expired => "expired",
            TransactionLookup::Unknown => "unknown",
        };
    let value = json!({"id": id, "status": status, "verified": false});
    session.print_result(&value, format!("{status} {id} (the claim of one node, not verified)"))
}

fn select_detail(lists_ids: bool, is_full: bool) -> BlockDetail {
    match (lists_ids, is_full) {
        (_, true) => BlockDetail::Full,
        (true, false) => BlockDetail::TransactionIds,
        (false, false) => BlockDetail::Header,
    }
}

async fn show_block(session: &Session, height: Option<Height>, detail: BlockDetail) -> Result<()> {
    let block = session.client.get_block(height, detail).await?;
    let (header, result) = (&block.header.header, block.header.result);
    session.client.raise_highest_height(header.height);
    let mut value = json!({"height": header.height, "blockId": block.header.block_id, "parentId": header.parent_id,
        "round": header.round, "proposer": header.proposer, "time": header.time, "timeText": header.time.to_rfc3339(),
        "transactionCount": header.transaction_count, "bodyBytes": header.body_bytes,
        "stateRoot": result.state_root, "receiptsRoot": result.receipts_root,
        "eventsRoot": result.events_root});
    let fields = value.as_object().into_iter().flatten();
    let mut text = format_table(
        ["field", "value"],
        fields.map(|(name, value)| build_row![name, value.to_string().trim_matches('"')]),
    );
    if detail == BlockDetail::Full {
        let (units, transactions) = (session.get_output_units().await?, block.decode_transactions()?);
        text.extend(transactions.iter().map(|details| format!("\n{}", format_details(&units, details))));
        value["transactions"] = transactions.iter().map(build_details_json).collect();
    }
    if let Some(ids) = block.transaction_ids {
        text.extend(ids.iter().map(|id| format!("{id}\n")));
        value["transactionIds"] = json!(ids);
    }
    if height.is_some() {
        session.print_result(&value, text)
    } else {
        print_latest(session, &block.header, value, text)
    }
}
