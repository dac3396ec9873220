//! The replacements of a session that change an order ID and may not have executed. The chain stores no alias for one that
//! is skipped, so a cancel of its new ID would leave the old order open.
//!
//! The session therefore inserts a *leading cancel* of the old ID, which the chain executes before the caller's cancel:
//! directly before that cancel if the renaming is abandoned already, and otherwise directly before the renaming, once it
//! is abandoned. No skip has passed the renaming until then, so each one names the leading cancel. A leading cancel has the
//! `expires_at` of the caller's, and is abandoned with it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use jonquil_exchange::{BatchMode, MAX_BATCH_ITEMS, MarketId, Operation, OrderId, Payload};
use jonquil_types::{Timestamp, ValidityWindow};

use super::POSITION_STEP;

/// Beyond it, the oldest are forgotten.
const MAX_RENAMING_COUNT: usize = 4096;

type OrderKey = (MarketId, OrderId);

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
    /// The retained cancels that reach `new_key`, directly or through later renamings, with payloads without items.
    cancels: Vec<(ValidityWindow, Payload)>,
    /// The `valid_from` of each retained cancel of `old_key`.
    old_key_cancels: Vec<Timestamp>,
    /// The `valid_from` of the first later order with each key.
    old_key_reuse: Option<Timestamp>,
    new_key_reuse: Option<Timestamp>,
}

pub(super) struct LeadingCancel {
    pub payload: Payload,
    pub expires_at: Timestamp,
    /// The `valid_from` of each retained cancel of the caller that needs it.
    pub owners: BTreeSet<Timestamp>,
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
    /// Whether the confirmation at `floor` has removed its order, or has given one of its IDs to another.
    fn is_obsolete(&self, floor: Timestamp) -> bool {
        let cancels = self.cancels.iter().map(|(window, _)| &window.valid_from).chain(&self.old_key_cancels);
        cancels.chain(&self.old_key_reuse).chain(&self.new_key_reuse).any(|time| *time <= floor)
    }
}

impl Renamings {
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
                    self.0.push_back(Renaming {
                        old_key: (market, order_id),
                        new_key: (market, new_order_id),
                        window,
                        is_abandoned: false,
                        is_continuation: false,
                        cancels: Vec::new(),
                        old_key_cancels: Vec::new(),
                        old_key_reuse: None,
                        new_key_reuse: None,
                    });
                }
                _ => {}
            }
        }
    }

    fn record_reuse(&mut self, key: OrderKey, valid_from: Timestamp) {
        for renaming in &mut self.0 {
            if renaming.old_key == key {
                renaming.old_key_reuse.get_or_insert(valid_from);
            } else if renaming.new_key == key {
                renaming.new_key_reuse.get_or_insert(valid_from);
            }
        }
    }

    /// Records the cancels of a transaction that has become retained, and returns its leading cancels by `valid_from`.
    /// `can_name_cancel` tells whether it can name one directly before it. Otherwise one must precede a skip above `floor`.
    pub fn record_cancels(
        &mut self,
        payload: &Payload,
        window: ValidityWindow,
        can_name_cancel: bool,
        floor: Timestamp,
    ) -> Vec<(Timestamp, LeadingCancel)> {
        let (items, valid_from) = (payload.operation.get_items(), window.valid_from);
        if !items.iter().any(|item| matches!(item, Operation::Cancel { .. } | Operation::CancelAll { .. })) {
            return Vec::new();
        }
        let is_cancelled = |key| items.iter().any(|item| cancels_order(item, key));
        let can_abort = matches!(payload.operation, Operation::Batch { mode: BatchMode::AllOrNothing, .. });
        let precedes_cancel = |reuse: Option<Timestamp>| reuse.is_some_and(|time| time < valid_from);
        let (mut earlier_keys, mut missed_keys) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for renaming in self.0.iter_mut().rev().filter(|it| it.window.valid_from <= valid_from) {
            let (position, is_old_key_reused) =
                (renaming.window.valid_from, precedes_cancel(renaming.old_key_reuse));
            let cancels_old_key = is_cancelled(renaming.old_key);
            if cancels_old_key && !can_abort {
                renaming.old_key_cancels.push(valid_from);
            }
            if precedes_cancel(renaming.new_key_reuse)
                || !is_cancelled(renaming.new_key) && !earlier_keys.contains(&renaming.new_key)
            {
                continue;
            }
            earlier_keys.push(renaming.old_key);
            renaming.cancels.push((window, build_cancel(payload, &[])));
            // No transaction names one whose window has ended.
            renaming.is_abandoned |= renaming.window.expires_at <= valid_from;
            if renaming.is_abandoned && !cancels_old_key {
                let precedes_renaming = is_old_key_reused || !can_name_cancel && floor < position;
                let successor = if precedes_renaming { position } else { valid_from };
                missed_keys.entry(successor - POSITION_STEP).or_default().insert(0, renaming.old_key);
            }
        }
        let build_leading_cancel = |keys: Vec<_>| LeadingCancel {
            payload: build_cancel(payload, &keys),
            expires_at: window.expires_at,
            owners: [valid_from].into(),
        };
        missed_keys.into_iter().map(|(time, keys)| (time, build_leading_cancel(keys))).collect()
    }

    /// The abandoned transaction at `valid_from` is retained again.
    pub fn record_retention(&mut self, valid_from: Timestamp) {
        self.0
            .iter_mut()
            .filter(|it| it.window.valid_from == valid_from)
            .for_each(|it| it.is_abandoned = false);
    }

    /// Returns the leading cancel that must directly precede the abandoned position `valid_from`.
    pub fn record_abandonment(&mut self, valid_from: Timestamp) -> Option<LeadingCancel> {
        let (mut cancels, mut missed_keys) = (Vec::new(), Vec::new());
        for renaming in &mut self.0 {
            renaming.cancels.retain(|(window, _)| window.valid_from != valid_from);
            renaming.old_key_cancels.retain(|time| *time != valid_from);
            if renaming.window.valid_from == valid_from
                && !std::mem::replace(&mut renaming.is_abandoned, true)
                && !renaming.cancels.is_empty()
            {
                cancels.extend(&renaming.cancels);
                missed_keys.push(renaming.old_key);
            }
        }
        let (window, template) = cancels.iter().max_by_key(|(window, _)| window.expires_at)?;
        let owners = cancels.iter().map(|(window, _)| window.valid_from).collect();
        Some(LeadingCancel {
            payload: build_cancel(template, &missed_keys),
            expires_at: window.expires_at,
            owners,
        })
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
