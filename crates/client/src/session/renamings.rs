//! The replacements of a session that change an order ID and have not executed. The chain stores no alias for one that
//! is skipped, so a cancel of its new ID would leave the old order open.
//!
//! The session therefore inserts a *leading cancel* of the old ID, which the chain executes before the caller's cancel:
//! directly before that cancel if the renaming is abandoned already, and otherwise directly before the renaming, once it
//! is abandoned. No skip has passed the renaming until then, so each one names the leading cancel.

use std::collections::VecDeque;

use jonquil_exchange::{MAX_BATCH_ITEMS, Operation, Payload};
use jonquil_types::{Timestamp, ValidityWindow};

use super::reissues::{OrderKey, build_batch, cancels_order};

/// Beyond it, the oldest are forgotten.
const MAX_RENAMING_COUNT: usize = 4096;

/// In signing order.
#[derive(Default)]
pub(super) struct Renamings(VecDeque<Renaming>);

struct Renaming {
    old_key: OrderKey,
    new_key: OrderKey,
    window: ValidityWindow,
    /// The session may have passed it, or the renaming that it continues.
    is_abandoned: bool,
    /// The `valid_from` of the retained cancel of `new_key`, and the payload of a leading cancel without items.
    cancel: Option<(Timestamp, Payload)>,
}

fn build_cancel(template: &Payload, keys: &[OrderKey]) -> Payload {
    let items = keys.iter().map(|&(market, order_id)| Operation::Cancel { market, order_id });
    build_batch(template, items.take(MAX_BATCH_ITEMS).collect())
}

impl Renamings {
    /// Records a transaction that is being signed. Returns the leading cancel that must directly precede it.
    pub fn record_signing(&mut self, payload: &Payload, window: ValidityWindow) -> Option<Payload> {
        let mut missed_keys = Vec::new();
        for item in payload.operation.get_items() {
            match *item {
                Operation::Place { market, order_id, .. } => self.forget_key((market, order_id)),
                Operation::Replace { market, order_id, new_order_id, .. } if order_id != new_order_id => {
                    let (old_key, new_key) = ((market, order_id), (market, new_order_id));
                    self.forget_key(new_key);
                    self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_RENAMING_COUNT));
                    self.0.push_back(Renaming {
                        old_key,
                        new_key,
                        window,
                        is_abandoned: false,
                        cancel: None,
                    });
                }
                Operation::Cancel { .. } | Operation::CancelAll { .. } => {
                    missed_keys.extend(self.record_cancel(payload, window, |key| cancels_order(item, key)));
                }
                _ => {}
            }
        }
        (!missed_keys.is_empty()).then(|| build_cancel(payload, &missed_keys))
    }

    /// From now on `key` may name another order.
    fn forget_key(&mut self, key: OrderKey) {
        self.0
            .retain(|it| it.cancel.is_some() && !it.is_abandoned || ![it.old_key, it.new_key].contains(&key));
    }

    /// Follows each cancelled ID back through its renamings, and returns the old IDs of the abandoned ones, oldest first.
    fn record_cancel(
        &mut self,
        payload: &Payload,
        window: ValidityWindow,
        is_cancelled: impl Fn(OrderKey) -> bool,
    ) -> Vec<OrderKey> {
        let (mut earlier_keys, mut missed_keys) = (Vec::new(), Vec::new());
        for renaming in self.0.iter_mut().rev() {
            if is_cancelled(renaming.new_key) || earlier_keys.contains(&renaming.new_key) {
                earlier_keys.push(renaming.old_key);
                renaming.cancel = Some((window.valid_from, build_cancel(payload, &[])));
                // No transaction names one whose window has ended.
                renaming.is_abandoned |= renaming.window.expires_at <= window.valid_from;
                if renaming.is_abandoned && !is_cancelled(renaming.old_key) {
                    missed_keys.insert(0, renaming.old_key);
                }
            }
        }
        missed_keys
    }

    /// Returns the leading cancel that must directly precede the abandoned position `valid_from`.
    pub fn record_abandonment(&mut self, valid_from: Timestamp) -> Option<Payload> {
        let (mut template, mut missed_keys) = (None, Vec::new());
        self.0.retain_mut(|renaming| {
            renaming.cancel.take_if(|(time, _)| *time == valid_from);
            let is_new = renaming.window.valid_from == valid_from && !renaming.is_abandoned;
            renaming.is_abandoned |= is_new;
            let Some((_, payload)) = renaming.cancel.take_if(|_| is_new) else { return true };
            template = Some(payload);
            missed_keys.push(renaming.old_key);
            false
        });
        template.map(|template| build_cancel(&template, &missed_keys))
    }

    /// The transaction at `valid_from` has executed, and so has each retained one before it.
    pub fn record_confirmation(&mut self, valid_from: Timestamp) {
        let mut index = 0;
        while let Some(renaming) = self.0.get(index).filter(|it| it.window.valid_from <= valid_from) {
            let is_cancelled = renaming.cancel.as_ref().is_some_and(|(time, _)| *time <= valid_from);
            let has_executed = !renaming.is_abandoned || renaming.window.valid_from == valid_from;
            let follows_abandoned = || self.0.range(..index).any(|it| it.new_key == renaming.old_key);
            if is_cancelled || has_executed && !follows_abandoned() {
                self.0.remove(index);
            } else {
                self.0[index].is_abandoned = true;
                index += 1;
            }
        }
    }
}
