//! The replacements of a session that change an order ID and may not have executed. The chain stores no alias for one that
//! is skipped, so a cancel of its new ID would leave the old order open.
//!
//! The session therefore inserts a *leading cancel* of the old ID, which the chain executes before the caller's cancel:
//! directly before that cancel, or directly before the renaming, whose skip then names it. The latter is valid at once, so it
//! needs a cancel that is submitted and not post-dated. A leading cancel has the `expires_at` of the caller's, and is
//! abandoned with it. An `all_or_nothing` batch gets one only for a cancel-all.

use std::collections::{BTreeSet, VecDeque};

use jonquil_exchange::{BatchMode, MAX_BATCH_ITEMS, MarketId, Operation, OrderId, Payload};
use jonquil_types::{Timestamp, ValidityWindow};

use super::POSITION_STEP;

/// Beyond it, the oldest are forgotten.
const MAX_RENAMING_COUNT: usize = 4096;

pub(super) type OrderKey = (MarketId, OrderId);

/// In signing order.
#[derive(Default)]
pub(super) struct Renamings(VecDeque<Renaming>);

struct Renaming {
    old_key: OrderKey,
    new_key: OrderKey,
    window: ValidityWindow,
    /// The session may have passed it, or the renaming that it continues.
    is_abandoned: bool,
    /// It has executed, and stays only as long as the renaming that it continues.
    is_continuation: bool,
    /// A signed skip passes the position before it, and so would pass a leading cancel there.
    is_skipped: bool,
    /// The retained cancels that reach `new_key`, directly or through later renamings.
    cancels: Vec<CallerCancel>,
    /// The `valid_from` of each retained cancel of `old_key`.
    old_key_cancels: Vec<Timestamp>,
    /// The later orders with either key.
    reuses: Vec<Reuse>,
}

struct Reuse {
    key: OrderKey,
    valid_from: Timestamp,
    is_abandoned: bool,
    /// It stays set after a new submission, because a transaction that was signed meanwhile does not name the order.
    was_abandoned: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CancelStage {
    Signed,
    PostDated,
    /// It is submitted and not post-dated.
    Current,
}

struct CallerCancel {
    window: ValidityWindow,
    /// It has the sponsor and the delegation, and no items.
    template: Payload,
    stage: CancelStage,
    /// Whether it has, or can have, `after` at the position directly before it.
    names_previous_position: bool,
    /// It has a leading cancel for this renaming, or needs none.
    is_covered: bool,
}

pub(super) struct LeadingCancel {
    template: Payload,
    pub keys: Vec<OrderKey>,
    pub expires_at: Timestamp,
    /// The `valid_from` of each retained cancel of the caller that needs it.
    pub owners: BTreeSet<Timestamp>,
}

impl LeadingCancel {
    pub fn build_payload(&self) -> Payload {
        build_cancel(&self.template, &self.keys)
    }
}

fn cancels_order(item: &Operation, key: OrderKey) -> bool {
    match *item {
        Operation::Cancel { market, order_id } => key == (market, order_id),
        Operation::CancelAll { market, from_order_id } => {
            market.is_none_or(|market| market == key.0) && key.1 >= from_order_id
        }
        _ => false,
    }
}

/// Returns a batch with the sponsor and the delegation of `template`.
fn build_cancel(template: &Payload, keys: &[OrderKey]) -> Payload {
    let items = keys.iter().map(|&(market, order_id)| Operation::Cancel { market, order_id });
    let operation =
        Operation::Batch { mode: BatchMode::PerItem, items: items.take(MAX_BATCH_ITEMS).collect() };
    Payload { sponsor: template.sponsor, delegation: template.delegation, ..operation.into() }
}

impl Renaming {
    fn new(old_key: OrderKey, new_key: OrderKey, window: ValidityWindow) -> Self {
        let (is_abandoned, is_continuation, cancels, old_key_cancels, reuses) = Default::default();
        Self {
            old_key,
            new_key,
            window,
            is_abandoned,
            is_continuation,
            is_skipped: false,
            cancels,
            old_key_cancels,
            reuses,
        }
    }

    /// Whether the confirmation at `floor` has removed its order, or has given one of its IDs to another.
    fn is_obsolete(&self, floor: Timestamp) -> bool {
        let mut cancels = self.cancels.iter().map(|it| &it.window.valid_from).chain(&self.old_key_cancels);
        cancels.any(|time| *time <= floor)
            || self
                .reuses
                .iter()
                .any(|it| it.valid_from == floor || it.valid_from < floor && !it.was_abandoned)
    }

    fn is_reused(&self, key: OrderKey, valid_from: Timestamp) -> bool {
        self.reuses.iter().any(|it| it.key == key && it.valid_from < valid_from && !it.is_abandoned)
    }

    /// Returns the `valid_from` of the leading cancel for `cancel`, or `None` while it must have none.
    fn select_position(&self, cancel: &CallerCancel, floor: Timestamp) -> Option<Timestamp> {
        let (position, valid_from) = (self.window.valid_from, cancel.window.valid_from);
        let is_current = cancel.stage == CancelStage::Current;
        let successor = if self.is_reused(self.old_key, valid_from) {
            is_current.then_some(position)
        } else if cancel.names_previous_position {
            Some(valid_from)
        } else if is_current && !self.is_skipped && floor < position {
            Some(position)
        } else {
            (cancel.stage != CancelStage::Signed).then_some(valid_from)
        };
        successor.map(|time| time - POSITION_STEP)
    }
}

impl Renamings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns what a session that replaces this one at `valid_from` must know.
    pub fn copy_abandoned(&self, valid_from: Timestamp) -> Self {
        let window = ValidityWindow { valid_from: Timestamp(0), expires_at: Timestamp(0) };
        let is_needed = |it: &&Renaming| {
            (it.is_abandoned || it.window.expires_at <= valid_from)
                && it.reuses.iter().all(|reuse| reuse.is_abandoned)
        };
        let copy_renaming = |it: &Renaming| Renaming {
            is_abandoned: true,
            is_continuation: it.is_continuation,
            ..Renaming::new(it.old_key, it.new_key, window)
        };
        Self(self.0.iter().filter(is_needed).map(copy_renaming).collect())
    }

    /// Records the placements and renamings of a transaction that is being signed.
    pub fn record_orders(&mut self, payload: &Payload, window: ValidityWindow) {
        for item in payload.operation.get_items() {
            match *item {
                Operation::Place { market, order_id, .. } => {
                    self.record_reuse((market, order_id), window.valid_from)
                }
                Operation::Replace { market, order_id, new_order_id, .. } if order_id != new_order_id => {
                    self.record_reuse((market, new_order_id), window.valid_from);
                    self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_RENAMING_COUNT));
                    self.0.push_back(Renaming::new((market, order_id), (market, new_order_id), window));
                }
                _ => {}
            }
        }
    }

    fn record_reuse(&mut self, key: OrderKey, valid_from: Timestamp) {
        for renaming in self.0.iter_mut().filter(|it| key == it.old_key || key == it.new_key) {
            renaming.reuses.push(Reuse { key, valid_from, is_abandoned: false, was_abandoned: false });
        }
    }

    /// Records the cancels of a retained transaction, at its signing and at each submission.
    pub fn record_cancels(
        &mut self,
        payload: &Payload,
        window: ValidityWindow,
        stage: CancelStage,
        after: Option<Timestamp>,
    ) {
        let (items, valid_from) = (payload.operation.get_items(), window.valid_from);
        let can_abort = matches!(payload.operation, Operation::Batch { mode: BatchMode::AllOrNothing, .. });
        // A cancel that misses its order aborts such a batch, whereas a cancel-all succeeds.
        let needs_alias = |item: &Operation| {
            matches!(item, Operation::CancelAll { .. })
                || !can_abort && matches!(item, Operation::Cancel { .. })
        };
        if !items.iter().any(needs_alias) {
            return;
        }
        let is_cancelled = |first_index: usize, key| {
            items[first_index..].iter().any(|item| needs_alias(item) && cancels_order(item, key))
        };
        let mut earlier_keys = Vec::new();
        for (index, item) in items.iter().enumerate().rev() {
            if let Operation::Replace { market, order_id, new_order_id, .. } = *item
                && (is_cancelled(index, (market, new_order_id))
                    || earlier_keys.contains(&(market, new_order_id)))
            {
                earlier_keys.push((market, order_id));
            }
        }
        for renaming in self.0.iter_mut().rev().filter(|it| it.window.valid_from < valid_from) {
            let cancels_old_key = items.iter().any(|item| cancels_order(item, renaming.old_key));
            if cancels_old_key && can_abort {
                continue;
            }
            if cancels_old_key && !renaming.old_key_cancels.contains(&valid_from) {
                renaming.old_key_cancels.push(valid_from);
            }
            if renaming.is_reused(renaming.new_key, valid_from)
                || !is_cancelled(0, renaming.new_key) && !earlier_keys.contains(&renaming.new_key)
            {
                continue;
            }
            earlier_keys.push(renaming.old_key);
            // No transaction names one whose window has ended.
            renaming.is_abandoned |= renaming.window.expires_at <= valid_from;
            let previous = renaming.cancels.extract_if(.., |it| it.window == window).last();
            renaming.cancels.push(CallerCancel {
                window,
                template: build_cancel(payload, &[]),
                stage,
                names_previous_position: renaming.is_abandoned
                    && (stage == CancelStage::Signed || after == Some(valid_from - POSITION_STEP)),
                is_covered: cancels_old_key && !renaming.is_reused(renaming.old_key, valid_from)
                    || previous.is_some_and(|it| it.is_covered),
            });
        }
    }

    /// An abandoned order that is submitted again may take its ID after all.
    pub fn record_submission(&mut self, valid_from: Timestamp) {
        let reuses = self.0.iter_mut().flat_map(|renaming| &mut renaming.reuses);
        reuses.filter(|it| it.valid_from == valid_from).for_each(|it| it.is_abandoned = false);
    }

    pub fn record_skip(&mut self, after: Option<Timestamp>, valid_from: Timestamp) {
        for renaming in self.0.iter_mut().filter(|it| it.window.valid_from <= valid_from) {
            renaming.is_skipped |= after < Some(renaming.window.valid_from - POSITION_STEP);
        }
    }

    pub fn record_abandonment(&mut self, valid_from: Timestamp) {
        for renaming in &mut self.0 {
            renaming.cancels.retain(|it| it.window.valid_from != valid_from);
            renaming.old_key_cancels.retain(|time| *time != valid_from);
            for reuse in renaming.reuses.iter_mut().filter(|it| it.valid_from == valid_from) {
                (reuse.is_abandoned, reuse.was_abandoned) = (true, true);
            }
            // It stays so if it is submitted again, because not every successor names it.
            renaming.is_abandoned |= renaming.window.valid_from == valid_from;
        }
    }

    /// Returns the leading cancels that have become necessary, each with its `valid_from`.
    pub fn take_leading_cancels(&mut self, floor: Timestamp) -> Vec<(Timestamp, LeadingCancel)> {
        let mut leading_cancels = Vec::new();
        for renaming in self.0.iter_mut().filter(|it| it.is_abandoned) {
            for index in 0..renaming.cancels.len() {
                let cancel = &renaming.cancels[index];
                let Some(time) = renaming.select_position(cancel, floor).filter(|_| !cancel.is_covered)
                else {
                    continue;
                };
                let (template, ValidityWindow { valid_from, expires_at }) =
                    (cancel.template.clone(), cancel.window);
                let keys = vec![renaming.old_key];
                leading_cancels
                    .push((time, LeadingCancel { template, keys, expires_at, owners: [valid_from].into() }));
                renaming.cancels[index].is_covered = true;
            }
        }
        leading_cancels
    }

    /// The transaction at `valid_from` has executed, and so has each retained one before it whose window had not ended.
    pub fn record_confirmation(&mut self, valid_from: Timestamp) {
        let mut index = 0;
        while let Some(renaming) = self.0.get(index).filter(|it| it.window.valid_from <= valid_from) {
            let has_executed = renaming.is_continuation
                || renaming.window.valid_from == valid_from
                || !renaming.is_abandoned && valid_from < renaming.window.expires_at;
            let follows_abandoned = || self.0.range(..index).any(|it| it.new_key == renaming.old_key);
            if renaming.is_obsolete(valid_from) || has_executed && !follows_abandoned() {
                self.0.remove(index);
            } else {
                (self.0[index].is_abandoned, self.0[index].is_continuation) = (true, has_executed);
                index += 1;
            }
        }
    }
}
