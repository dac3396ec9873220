//! Remembers each signer's recent cancels, so that they void its earlier orders that execute later.
//!
//! Every cancel is recorded, but only an order that a cancel has overtaken needs the records. So they form a log:
//! a head page for each signer, which links to its older pages. Full pages of all signers share one queue, and
//! expire from its front. See `journal/cancel-log.md`.

use arrayvec::ArrayVec;
use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Address, Timestamp};

use crate::budget::Step;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{
    CANCEL_LOG_KEY, FULL_PAGE_TAG, HEAD_PAGE_TAG, InlineBytes, concatenate_parts, get_key_suffix,
};
use crate::tables::{HeadPageKey, append_value};
use crate::{FailureReason, FormerId, GrantId, MarketId, Operation, OrderId, Receipt};

/// Above this count, the oldest full pages are deleted before they expire.
pub const MAX_CANCEL_LOG_PAGES: u64 = if cfg!(test) { 8 } else { 1 << 19 };
pub const CANCEL_LOG_PAGE_LENGTH: usize = 12;
/// Bounds on the head pages, and on the full pages, that one block examines for expiry.
const EXPIRY_COUNT_BOUNDS: (u32, u32) = (256, 8192);

const TARGET_BYTES: usize = 11;
/// The `market` of a cancel-all of all markets. No market has this number.
const ALL_MARKETS: MarketId = MarketId::MAX;
/// A schedule-cancel counts as the replacement of this order by itself, so that it voids the earlier ones.
const DEADLINE_ORDER: (MarketId, OrderId) = (ALL_MARKETS, 0);

/// The bounds of the queue of full pages, and the progress of expiry.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CancelLog {
    first_page_number: u64,
    next_page_number: u64,
    head_count: u64,
    /// Pages of both kinds that were created since the last expiry.
    new_page_count: u32,
    /// The key, without its tag, at which the next expiry of head pages starts.
    head_cursor: [u8; 40],
}

/// The orders that one cancel, cancel-all or replacement matches.
#[derive(Clone, Copy)]
struct Target {
    market: MarketId,
    order_id: OrderId,
    includes_greater_ids: bool,
}

/// An encoded [`Target`], followed by the `valid_from` of its transaction.
type Record = [u8; TARGET_BYTES + 8];

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct PageHeader {
    /// The greatest `valid_from` in this page and the older ones.
    max_valid_from: Timestamp,
    /// The `max_valid_from` of the previous page, or 0 if there is none.
    previous_valid_from: Timestamp,
    previous_page_number: u64,
}

#[derive(Clone, Default)]
pub struct Page {
    header: PageHeader,
    records: ArrayVec<Record, CANCEL_LOG_PAGE_LENGTH>,
}

/// The new orders of one transaction that must not execute.
#[derive(Default)]
pub(crate) struct VoidedOrders {
    orders: Vec<(MarketId, OrderId)>,
    /// Some later cancels could not be read, so any other order may be void too.
    is_incomplete: bool,
}

impl CancelLog {
    pub const EMPTY: Self = Self {
        first_page_number: 0,
        next_page_number: 0,
        head_count: 0,
        new_page_count: 0,
        head_cursor: [0; 40],
    };

    fn create_head_page(&mut self, header: PageHeader) -> Page {
        self.head_count += 1;
        self.new_page_count += 1;
        Page { header, records: ArrayVec::new() }
    }

    pub fn count_pages(&self) -> u64 {
        self.head_count + self.next_page_number - self.first_page_number
    }
}

impl VoidedOrders {
    pub fn find_reason(&self, market: MarketId, order_id: OrderId) -> Option<FailureReason> {
        if self.orders.contains(&(market, order_id)) {
            return Some(FailureReason::OrderVoided);
        }
        self.is_incomplete.then_some(FailureReason::CancelLogLimit)
    }

    /// As [`Self::find_reason`], for a schedule-cancel.
    pub fn find_deadline_reason(&self) -> Option<FailureReason> {
        self.find_reason(DEADLINE_ORDER.0, DEADLINE_ORDER.1)
    }
}

impl Operation {
    fn get_new_order(&self) -> Option<(MarketId, OrderId)> {
        match *self {
            Self::Place { market, order_id, .. } | Self::Replace { market, new_order_id: order_id, .. } => {
                Some((market, order_id))
            }
            Self::ScheduleCancel { .. } => Some(DEADLINE_ORDER),
            _ => None,
        }
    }

    fn get_target(&self) -> Option<Target> {
        let (market, order_id, includes_greater_ids) = match *self {
            _ if self.get_market() == Some(ALL_MARKETS) => return None,
            Self::Cancel { market, order_id } | Self::Replace { market, order_id, .. } => {
                (market, order_id, false)
            }
            Self::CancelAll { market, from_order_id } => (market.unwrap_or(ALL_MARKETS), from_order_id, true),
            Self::ScheduleCancel { .. } => (DEADLINE_ORDER.0, DEADLINE_ORDER.1, false),
            _ => return None,
        };
        Some(Target { market, order_id, includes_greater_ids })
    }
}

impl Target {
    fn matches_order(self, (market, order_id): (MarketId, OrderId)) -> bool {
        if (self.market == ALL_MARKETS && !self.includes_greater_ids) != (market == ALL_MARKETS) {
            // Only a schedule-cancel matches `DEADLINE_ORDER`, and it matches no other order.
            return false;
        }
        (order_id == self.order_id || (self.includes_greater_ids && order_id > self.order_id))
            && (self.market == market || self.market == ALL_MARKETS)
    }

    fn encode_record(self, valid_from: Timestamp) -> Record {
        let (mut record, fields) =
            (Record::default(), (self.market, self.order_id, self.includes_greater_ids, valid_from));
        fields.serialize(&mut &mut record[..]).expect("the fields fill a record");
        record
    }

    fn decode_record(record: &Record) -> (Self, Timestamp) {
        let (market, order_id, includes_greater_ids, valid_from) =
            borsh::from_slice(record).expect(SCHEMA_INVARIANT);
        (Self { market, order_id, includes_greater_ids }, valid_from)
    }
}

impl Page {
    pub fn decode_stored(mut bytes: &[u8]) -> Self {
        let header = PageHeader::deserialize(&mut bytes).expect(SCHEMA_INVARIANT);
        Self { header, records: bytes.as_chunks().0.try_into().expect(SCHEMA_INVARIANT) }
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        append_value(&self.header, bytes);
        bytes.extend_from_slice(self.records.as_flattened());
    }

    /// Returns the encoding of this full page, which gets `page_number`, and becomes the empty page that follows it.
    fn take_full_page(&mut self, page_number: u64) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(size_of::<Self>());
        self.append_to(&mut bytes);
        self.records.clear();
        (self.header.previous_valid_from, self.header.previous_page_number) =
            (self.header.max_valid_from, page_number);
        bytes
    }
}

fn build_full_page_key(page_number: u64) -> InlineBytes {
    concatenate_parts(&[&[FULL_PAGE_TAG], &page_number.to_be_bytes()])
}

/// Whether every transaction that `page` can void has expired at `time`.
fn is_page_expired(mut page: &[u8], time: Timestamp) -> bool {
    PageHeader::deserialize(&mut page).expect(SCHEMA_INVARIANT).max_valid_from + MAX_VALIDITY_WINDOW <= time
}

impl Ledger<'_, '_> {
    /// Returns the new orders of `items` that a cancel of the current signer with a greater `valid_from` matches.
    pub(crate) fn find_voided_orders(&mut self, items: &[Operation]) -> VoidedOrders {
        let (valid_from, mut voided) = (self.order_origin.valid_from, VoidedOrders::default());
        let new_orders = items.iter().filter_map(Operation::get_new_order);
        if new_orders.clone().next().is_none() {
            return voided;
        }
        let key = &HeadPageKey(self.account, self.order_origin.grant_id);
        let copy_later_page =
            |page: &Page| (page.header.max_valid_from > valid_from).then(|| Box::new(page.clone()));
        let Some(head_page) = self.tables.head_pages.read_value(self.overlay, key, copy_later_page).flatten()
        else {
            return voided;
        };
        let (mut orders, mut page, mut is_full_page) = (Vec::from_iter(new_orders), Some(*head_page), false);
        while let Some(Page { header, records }) = page {
            let cancels = records.iter().map(Target::decode_record);
            for (target, _) in cancels.filter(|(_, cancel_valid_from)| *cancel_valid_from > valid_from) {
                voided.orders.extend(orders.extract_if(.., |order| target.matches_order(*order)));
            }
            if orders.is_empty() || header.previous_valid_from <= valid_from {
                return voided;
            }
            // The head page may hold only one record, so the first full page takes no step.
            if is_full_page && !self.budget.take_step(Step::PageRead) {
                break;
            }
            page = self
                .overlay
                .get_value(&build_full_page_key(header.previous_page_number))
                .map(Page::decode_stored);
            is_full_page = true;
        }
        VoidedOrders { is_incomplete: true, ..voided }
    }

    /// Appends the cancels, cancel-alls, replacements and schedule-cancels among `items` to the log of the current signer.
    /// A schedule-cancel counts only with a success in `results`: otherwise it has replaced no deadline. A former
    /// ID of a cancel voids only the orders that it would remove.
    pub(crate) fn record_cancels(
        &mut self,
        items: &[Operation],
        former_ids: &[FormerId],
        results: &[Receipt],
    ) {
        let get_target = |(index, item): (usize, &Operation)| match item {
            Operation::ScheduleCancel { .. } if results.get(index) != Some(&Receipt::EMPTY_SUCCESS) => None,
            _ => item.get_target(),
        };
        let valid_from = self.order_origin.valid_from;
        let get_former_target = |&FormerId { item_index, market, order_id, signed_before }: &FormerId| {
            let target = Operation::Cancel { market, order_id }.get_target()?;
            items[usize::from(item_index)].is_removal().then_some((target, signed_before.min(valid_from)))
        };
        let targets = items.iter().enumerate().filter_map(get_target).map(|target| (target, valid_from));
        let mut targets = targets.chain(former_ids.iter().filter_map(get_former_target)).peekable();
        if targets.peek().is_none() {
            return;
        }
        if !self.has_version_5() && !self.can_have_account(self.account) {
            return self.raise_cancel_floor(valid_from);
        }
        if let Some(floor) = self.find_cancel_floor(self.account) {
            self.create_head_page(self.account, floor);
        }
        let (log, mut full_pages) = (&mut self.cancel_log, Vec::new());
        let key = &HeadPageKey(self.account, self.order_origin.grant_id);
        self.tables.head_pages.update_value(self.overlay, key, |page| {
            let page = page.get_or_insert_with(|| log.create_head_page(PageHeader::default()));
            for (target, valid_from) in targets {
                let record = target.encode_record(valid_from);
                if let Some(other) =
                    page.records.iter_mut().find(|other| other[..TARGET_BYTES] == record[..TARGET_BYTES])
                {
                    *other = target.encode_record(valid_from.max(Target::decode_record(other).1));
                } else {
                    if page.records.is_full() {
                        full_pages.push((log.next_page_number, page.take_full_page(log.next_page_number)));
                        log.next_page_number += 1;
                        log.new_page_count += 1;
                    }
                    page.records.push(record);
                }
                page.header.max_valid_from = page.header.max_valid_from.max(valid_from);
            }
        });
        for (page_number, bytes) in full_pages {
            self.overlay.insert_value(&build_full_page_key(page_number), &bytes);
        }
    }

    /// Gives the own key of `account` a head page, unless it has one, whose cancels up to `valid_from` count as evicted.
    pub(crate) fn create_head_page(&mut self, account: Address, valid_from: Timestamp) {
        let header = PageHeader {
            max_valid_from: valid_from,
            previous_valid_from: valid_from,
            previous_page_number: u64::MAX,
        };
        self.tables.head_pages.update_value(self.overlay, &HeadPageKey(account, 0), |page| {
            page.get_or_insert_with(|| self.cancel_log.create_head_page(header));
        });
    }

    /// No transaction of a revoked grant executes. Deleting its page leaves at most one for each account and key.
    pub(crate) fn delete_head_page(&mut self, account: Address, grant_id: GrantId) {
        if self
            .tables
            .head_pages
            .update_value(self.overlay, &HeadPageKey(account, grant_id), Option::take)
            .is_some()
        {
            self.cancel_log.head_count -= 1;
        }
    }

    pub(crate) fn load_cancel_log(&mut self) {
        self.cancel_log = self.get_entry(CANCEL_LOG_KEY).unwrap_or(CancelLog::EMPTY);
    }

    /// Reads the log's bounds and deletes expired pages. It must precede the block's other writes, which would slow
    /// down the iteration.
    pub(crate) fn open_cancel_log(&mut self, time: Timestamp) {
        self.load_cancel_log();
        // Examining two pages for each new one keeps the expired pages fewer than the others.
        let page_count = 2 * std::mem::take(&mut self.cancel_log.new_page_count);
        let page_count = page_count.clamp(EXPIRY_COUNT_BOUNDS.0, EXPIRY_COUNT_BOUNDS.1) as usize;
        self.expire_head_pages(time, page_count);
        self.expire_full_pages(time, page_count);
    }

    pub(crate) fn close_cancel_log(&mut self) {
        let cancel_log = self.cancel_log;
        if cancel_log != self.get_entry(CANCEL_LOG_KEY).unwrap_or(CancelLog::EMPTY) {
            self.put_entry(CANCEL_LOG_KEY, &cancel_log);
        }
    }

    fn expire_head_pages(&mut self, time: Timestamp, page_count: usize) {
        let start = concatenate_parts(&[&[HEAD_PAGE_TAG], &self.cancel_log.head_cursor]);
        let mut pages = self.overlay.iter_prefix(&[HEAD_PAGE_TAG], &start).fuse();
        let expired_pages = pages.by_ref().take(page_count).filter(|(_, page)| is_page_expired(page, time));
        let expired_keys = Vec::from_iter(expired_pages.map(|(key, _)| concatenate_parts(&[key])));
        let next_key = pages.next().map(|(key, _)| get_key_suffix(key).expect(SCHEMA_INVARIANT));
        drop(pages);
        self.cancel_log.head_cursor = next_key.unwrap_or(CancelLog::EMPTY.head_cursor);
        self.cancel_log.head_count -= expired_keys.len() as u64;
        self.overlay.prefetch_keys(&expired_keys);
        expired_keys.iter().for_each(|key| self.overlay.delete_value(key));
    }

    fn expire_full_pages(&mut self, time: Timestamp, page_count: usize) {
        let CancelLog { first_page_number, next_page_number, .. } = self.cancel_log;
        for page_number in (first_page_number..next_page_number).take(page_count) {
            let key = build_full_page_key(page_number);
            let page = self.overlay.get_value(&key).expect(SCHEMA_INVARIANT);
            if next_page_number - page_number <= MAX_CANCEL_LOG_PAGES && !is_page_expired(page, time) {
                break;
            }
            self.overlay.delete_value(&key);
            self.cancel_log.first_page_number += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use jonquil_state::{OverlayBuilder, State};

    use super::*;

    #[test]
    fn cancel_in_an_evicted_page_still_stops_its_order_but_no_later_one() {
        let state = State::from_entries([([0], [0])]).unwrap();
        let mut overlay = OverlayBuilder::new(&state);
        let mut ledger = Ledger::new(&mut overlay);
        for order_id in 1..=200 {
            ledger.order_origin.valid_from = Timestamp(order_id);
            ledger.record_cancels(&[Operation::Cancel { market: 0, order_id }], &[], &[]);
        }
        ledger.expire_full_pages(Timestamp(200), usize::MAX);
        assert_eq!(ledger.cancel_log.count_pages(), MAX_CANCEL_LOG_PAGES + 1);
        let mut find_reason = |valid_from| {
            ledger.order_origin.valid_from = Timestamp(valid_from);
            let (side, time_in_force) = (crate::Side::Buy, crate::TimeInForce::Gtc);
            let order =
                Operation::Place { market: 0, order_id: 1, side, price: 1, quantity: 1, time_in_force };
            ledger.find_voided_orders(&[order]).find_reason(0, 1)
        };
        assert_eq!([find_reason(0), find_reason(100)], [Some(FailureReason::CancelLogLimit), None]);
    }
}
