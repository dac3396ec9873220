//! The trace format: JSON Lines, a header and then records in ascending order of `at_us`.
//!
//! [`TraceReader`] streams a file of any size in constant memory. Each record that it yields is within
//! the header's bounds, and each error names the line.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use jonquil_exchange::{
    AssetId, BatchMode, MAX_BATCH_ITEMS, MAX_MEMO_BYTES, MarketId, Operation, Payload, Side, TimeInForce,
};
use jonquil_types::{
    Address, PublicKey, SESSION_ENVELOPE_BYTES, TRANSACTION_ENVELOPE_BYTES, strip_byte_order_mark,
};
use serde::{Deserialize, Serialize};

pub const TRACE_VERSION: u32 = 1;
pub const MAX_ACCOUNT_COUNT: u32 = 50_000_000;
const MAX_LINE_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TraceHeader {
    pub version: u32,
    pub account_count: u32,
    pub asset_count: u16,
    pub market_count: u16,
    pub initial_balance: u64,
}

/// One transaction or read. Unknown keys are rejected by the flattened [`TraceOperation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceRecord {
    /// Scheduled send time, in microseconds from the start of the run.
    pub at_us: u64,
    /// Taken modulo the number of regions.
    pub region: u32,
    /// Taken modulo the number of endpoints in the region.
    pub endpoint: u32,
    pub account: u32,
    /// Size in bytes to which a random memo pads the signed transaction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size: Option<u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<BatchShape>,
    /// The report compares the positions in the chain of the cancel and the other transaction with this number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub race: Option<u32>,
    #[serde(flatten)]
    pub operation: TraceOperation,
}

/// Repeats a place, a replace or a cancel in one per-item batch, with consecutive order IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchShape {
    pub item_count: u8,
    /// The price of each item minus that of the item before it.
    #[serde(default)]
    pub price_step: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum TraceOperation {
    Transfer {
        to: u32,
        asset: AssetId,
        amount: u64,
    },
    Place {
        market: MarketId,
        order_id: u64,
        side: Side,
        price: u64,
        quantity: u64,
        time_in_force: TimeInForce,
    },
    Replace {
        market: MarketId,
        order_id: u64,
        /// A trace is invalid if it differs from `order_id`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        new_order_id: Option<u64>,
        price: u64,
        quantity: u64,
        /// Gives the replacement the priority of a post-only order, and makes it fail if it crosses.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        post_only: bool,
    },
    Cancel {
        market: MarketId,
        order_id: u64,
    },
    // Serde ignores unknown keys for a unit variant.
    ReadAccount {},
    ReadBook {
        market: MarketId,
        depth: u32,
    },
}

impl TraceOperation {
    pub fn is_read(&self) -> bool {
        matches!(self, Self::ReadAccount {} | Self::ReadBook { .. })
    }

    pub(crate) fn shift_order_ids(&mut self, offset: u64) {
        let order_ids = match self {
            Self::Place { order_id, .. } | Self::Cancel { order_id, .. } => [Some(order_id), None],
            Self::Replace { order_id, new_order_id, .. } => [Some(order_id), new_order_id.as_mut()],
            Self::Transfer { .. } | Self::ReadAccount {} | Self::ReadBook { .. } => return,
        };
        order_ids.into_iter().flatten().for_each(|order_id| *order_id = order_id.wrapping_add(offset));
    }

    /// Returns item `index` of a batch, or `None` unless this is a place, a replace or a cancel.
    fn to_order_operation(self, index: u8, price_step: i32) -> Option<Operation> {
        let shift_id = |order_id: u64| order_id.wrapping_add(index.into());
        let shift_price = |price: u64| price.saturating_add_signed(i64::from(index) * i64::from(price_step));
        Some(match self {
            Self::Place { market, order_id, side, price, quantity, time_in_force } => {
                let (order_id, price) = (shift_id(order_id), shift_price(price));
                Operation::Place { market, order_id, side, price, quantity, time_in_force }
            }
            Self::Replace { market, order_id, new_order_id, price, quantity, post_only } => {
                let (order_id, new_order_id, price) =
                    (shift_id(order_id), shift_id(new_order_id.unwrap_or(order_id)), shift_price(price));
                Operation::Replace { market, order_id, new_order_id, price, quantity, post_only }
            }
            Self::Cancel { market, order_id } => Operation::Cancel { market, order_id: shift_id(order_id) },
            Self::Transfer { .. } | Self::ReadAccount {} | Self::ReadBook { .. } => return None,
        })
    }
}

impl TraceRecord {
    /// Returns `None` for a read. The memo is zeroed, and as long as `size` requires in version 2.
    pub fn to_payload(&self, get_address: impl FnOnce(u32) -> Address) -> Option<Payload> {
        self.build_payload(SESSION_ENVELOPE_BYTES, get_address)
    }

    pub(crate) fn build_payload(
        &self,
        envelope_bytes: usize,
        get_address: impl FnOnce(u32) -> Address,
    ) -> Option<Payload> {
        let mut payload = Payload::from(match (self.operation, self.batch) {
            (TraceOperation::Transfer { to, asset, amount }, _) => {
                Operation::Transfer { to: get_address(to), asset, amount }
            }
            (operation, Some(BatchShape { item_count, price_step })) => Operation::Batch {
                mode: BatchMode::PerItem,
                items: (0..item_count)
                    .map(|index| operation.to_order_operation(index, price_step))
                    .collect::<Option<_>>()?,
            },
            (operation, None) => operation.to_order_operation(0, 0)?,
        });
        let unpadded_size = envelope_bytes + borsh::object_length(&payload).ok()?;
        payload.memo = vec![0; usize::from(self.size.unwrap_or(0)).saturating_sub(unpadded_size)];
        Some(payload)
    }
}

impl TraceHeader {
    fn check_parameters(&self) -> Result<()> {
        let Self { version, account_count, asset_count, market_count, .. } = *self;
        ensure!(version == TRACE_VERSION, "unsupported version {version}, expected {TRACE_VERSION}");
        ensure!(
            (1..=MAX_ACCOUNT_COUNT).contains(&account_count),
            "account_count {account_count} is outside 1..={MAX_ACCOUNT_COUNT}"
        );
        ensure!(
            asset_count > market_count,
            "asset_count {asset_count} must exceed market_count {market_count}"
        );
        Ok(())
    }

    /// Checks that the indexes of `record` are within this header's counts.
    pub fn check_record(&self, record: &TraceRecord) -> Result<()> {
        let check_index = |name: &str, index: u32, count_name: &str, count: u32| {
            ensure!(index < count, "{name} {index} is not below {count_name} {count}");
            Ok(())
        };
        check_index("account", record.account, "account_count", self.account_count)?;
        if let Some(BatchShape { item_count, .. }) = record.batch {
            ensure!(
                (1..=MAX_BATCH_ITEMS).contains(&item_count.into()),
                "item_count {item_count} is outside 1..={MAX_BATCH_ITEMS}"
            );
            ensure!(
                record.operation.to_order_operation(0, 0).is_some(),
                "batch needs the op place, replace or cancel"
            );
        }
        if let Some(size) = record.size.filter(|size| usize::from(*size) > MAX_MEMO_BYTES)
            && record
                .build_payload(TRANSACTION_ENVELOPE_BYTES, |_| PublicKey([0; 32]))
                .is_some_and(|payload| payload.memo.len() > MAX_MEMO_BYTES)
        {
            bail!("size {size} needs a memo above the limit of {MAX_MEMO_BYTES} bytes");
        }
        match record.operation {
            TraceOperation::Replace { order_id, new_order_id: Some(new_order_id), .. }
                if new_order_id != order_id =>
            {
                bail!(jonquil_exchange::PayloadError::OrderIdChanged { order_id, new_order_id })
            }
            TraceOperation::Transfer { to, asset, .. } => {
                check_index("to", to, "account_count", self.account_count)?;
                check_index("asset", asset.into(), "asset_count", self.asset_count.into())
            }
            TraceOperation::Place { market, .. }
            | TraceOperation::Replace { market, .. }
            | TraceOperation::Cancel { market, .. }
            | TraceOperation::ReadBook { market, .. } => {
                check_index("market", market.into(), "market_count", self.market_count.into())
            }
            TraceOperation::ReadAccount {} => Ok(()),
        }
    }
}

/// Iterator over the records of a trace.
pub struct TraceReader<R> {
    lines: LineReader<R>,
    header: TraceHeader,
    previous_at_us: u64,
}

struct LineReader<R> {
    input: R,
    name: String,
    line: String,
    line_number: u64,
}

impl<R: BufRead> LineReader<R> {
    /// Parses the next line that is not blank, or returns `None` at the end of the input.
    fn parse_line<T: serde::de::DeserializeOwned>(&mut self) -> Result<Option<T>> {
        loop {
            self.line.clear();
            self.line_number += 1;
            let byte_count = (&mut self.input).take(MAX_LINE_BYTES as u64 + 1).read_line(&mut self.line)?;
            ensure!(byte_count <= MAX_LINE_BYTES, "the line exceeds {MAX_LINE_BYTES} bytes");
            // Exchange exports write `BUY` and `GTC`, and a trace has no free text.
            self.line.make_ascii_lowercase();
            let text = strip_byte_order_mark(&self.line).trim();
            if byte_count == 0 {
                return Ok(None);
            } else if !text.is_empty() {
                // Serde counts lines within `text`, so its line number would mislead.
                return serde_json::from_str(text)
                    .map_err(|error| anyhow::anyhow!(error.to_string().replace(" line 1 column", " column")))
                    .map(Some);
            }
        }
    }

    fn format_position(&self) -> String {
        format!("trace {}, line {}", self.name, self.line_number)
    }
}

impl TraceReader<BufReader<File>> {
    pub fn open_file(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open trace {}", path.display()))?;
        Self::new(BufReader::with_capacity(1 << 20, file), path.display().to_string())
    }
}

impl<R: BufRead> TraceReader<R> {
    /// Reads the header. `name` identifies the input in error messages.
    pub fn new(input: R, name: String) -> Result<Self> {
        let mut lines = LineReader { input, name, line: String::new(), line_number: 0 };
        let header = lines.parse_line::<TraceHeader>().and_then(|header| {
            let header = header.context("the file is empty")?;
            header.check_parameters().map(|()| header)
        });
        let header = header.with_context(|| format!("{}: invalid header", lines.format_position()))?;
        Ok(Self { lines, header, previous_at_us: 0 })
    }

    pub fn get_header(&self) -> TraceHeader {
        self.header
    }

    fn read_record(&mut self) -> Result<Option<TraceRecord>> {
        let Some(record) = self.lines.parse_line::<TraceRecord>()? else { return Ok(None) };
        self.header.check_record(&record)?;
        let (at_us, previous_at_us) = (record.at_us, self.previous_at_us);
        ensure!(at_us >= previous_at_us, "at_us {at_us} precedes the previous record's {previous_at_us}");
        self.previous_at_us = at_us;
        Ok(Some(record))
    }
}

impl<R: BufRead> Iterator for TraceReader<R> {
    type Item = Result<TraceRecord>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().with_context(|| self.lines.format_position()).transpose()
    }
}
