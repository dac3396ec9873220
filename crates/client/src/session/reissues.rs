//! A session passes a cancel only if it keeps its effect. It *reissues* the cancel: it signs the items again at its end,
//! with the `valid_from` of the original. That may execute too, so the chain lets a reissue remove no later order.

use foldhash::HashMap;
use jonquil_exchange::{BatchMode, MAX_BATCH_ITEMS, MarketId, Operation, OrderId, Payload};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Timestamp, Transaction, ValidityWindow};

use super::{POSITION_STEP, Reservation, Session, Slot, State};

pub(super) type OrderKey = (MarketId, OrderId);

/// What a router knows about the transactions that it passes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Evidence {
    /// The answers of one node, which may be faulty.
    Unconfirmed,
    /// Their windows are about to end, or several nodes have found them invalid.
    Conclusive,
}

/// The reissued cancels, with their positions.
#[must_use]
pub(super) struct Reissues(Vec<(Reservation, Payload)>);

/// Returns the orders that `payload` can leave open.
pub(super) fn list_order_keys(payload: Option<&Payload>) -> Box<[OrderKey]> {
    let find_key = |item: &Operation| match *item {
        Operation::Place { market, order_id, .. }
        | Operation::Replace { market, new_order_id: order_id, .. } => Some((market, order_id)),
        _ => None,
    };
    payload.iter().flat_map(|payload| payload.operation.get_items()).filter_map(find_key).collect()
}

/// Whether `item` matches the order `key` of a transaction with `valid_from`.
pub(super) fn cancels_order(item: &Operation, key: OrderKey, valid_from: Timestamp) -> bool {
    match *item {
        Operation::Cancel { market, order_id } => key == (market, order_id),
        Operation::CancelAll { market, from_order_id } => {
            market.is_none_or(|market| market == key.0) && key.1 >= from_order_id
        }
        _ => (item.get_original())
            .is_some_and(|(original, time)| valid_from <= time && cancels_order(&original, key, valid_from)),
    }
}

/// Returns a batch of `items` with the sponsor and the delegation of `template`.
pub(super) fn build_batch(template: &Payload, mode: BatchMode, items: Vec<Operation>) -> Payload {
    let operation = Operation::Batch { mode, items };
    Payload { sponsor: template.sponsor, delegation: template.delegation, ..operation.into() }
}

fn get_mode(payload: &Payload) -> BatchMode {
    match payload.operation {
        Operation::Batch { mode, .. } => mode,
        _ => BatchMode::PerItem,
    }
}

/// Returns `items`, which are reissues, without those that a later one with the same target includes.
fn merge_items(items: impl Iterator<Item = Operation>) -> Vec<Operation> {
    let (mut indexes, mut merged) = (HashMap::default(), Vec::<(Operation, Timestamp)>::new());
    for (original, time) in items.filter_map(|item| item.get_original()) {
        let index = *indexes.entry(jonquil_types::encode_value(&original)).or_insert(merged.len());
        match merged.get_mut(index) {
            Some((_, last_time)) => *last_time = time.max(*last_time),
            None => merged.push((original, time)),
        }
    }
    merged.iter().filter_map(|(original, time)| original.build_reissue(*time)).collect()
}

impl Slot {
    pub(super) fn decode_removal(&self) -> Option<Payload> {
        Payload::from_bytes(self.transaction.as_ref().filter(|_| self.is_removal)?.get_payload()).ok()
    }
}

impl State {
    /// Whether a reissue has all effects of `removal`, which has `valid_from`. A revocation has no reissue, an
    /// `all_or_nothing` batch can abort at another position, and a later order can need the ID or the hold.
    pub(super) fn has_equivalent_reissue(&self, valid_from: Timestamp, removal: &Payload) -> bool {
        let is_equivalent = |item: &Operation| {
            let Some((original, _)) = item.build_reissue(valid_from).and_then(|it| it.get_original()) else {
                return false;
            };
            let mut later_keys = self.retained.range(valid_from..).flat_map(|(_, slot)| &slot.order_keys);
            !later_keys.any(|key| cancels_order(&original, *key, valid_from))
        };
        get_mode(removal) == BatchMode::PerItem && removal.operation.get_items().iter().all(is_equivalent)
    }
}

impl Reissues {
    /// Call it without the lock of the session.
    pub fn sign_transactions(self) -> Vec<Transaction> {
        self.0
            .into_iter()
            .flat_map(|(position, payload)| position.sign_payload(&payload.to_bytes()))
            .collect()
    }
}

impl Session {
    /// Returns how many of the ascending `times` the caller must now abandon, and the cancels that it must submit instead.
    /// The count ends at a revocation, and with unconfirmed `evidence` at any removal without an equivalent reissue.
    pub(crate) fn reissue_removals(
        &self,
        times: &[Timestamp],
        evidence: Evidence,
    ) -> (usize, Vec<Transaction>) {
        let mut state = self.0.state.lock();
        let (mut removals, mut passed_count) = (Vec::new(), 0);
        for &time in times {
            if let Some(payload) = state.retained.get(&time).and_then(Slot::decode_removal) {
                let can_pass = match evidence {
                    Evidence::Unconfirmed => state.has_equivalent_reissue(time, &payload),
                    Evidence::Conclusive => payload.operation.get_items()[0].build_reissue(time).is_some(),
                };
                if !can_pass {
                    break;
                }
                removals.push((time, payload));
            }
            passed_count += 1;
        }
        let reissues = self.reserve_reissues(&mut state, &removals);
        drop(state);
        (passed_count, reissues.sign_transactions())
    }

    /// Appends the reissues of `removals`, each with its `valid_from`. Adjacent ones with one sponsor and delegation
    /// share batches, unless they are `all_or_nothing`.
    pub(super) fn reserve_reissues(&self, state: &mut State, removals: &[(Timestamp, Payload)]) -> Reissues {
        let can_merge = |(_, first): &(_, Payload), (_, second): &(_, Payload)| {
            (first.sponsor, first.delegation) == (second.sponsor, second.delegation)
                && [first, second].map(get_mode) == [BatchMode::PerItem; 2]
        };
        let mut reissues = Vec::new();
        for group in removals.chunk_by(can_merge) {
            let items = group.iter().flat_map(|(time, payload)| {
                payload.operation.get_items().iter().filter_map(|item| item.build_reissue(*time))
            });
            let (template, mode) = (&group[0].1, get_mode(&group[0].1));
            let items = if mode == BatchMode::PerItem { merge_items(items) } else { items.collect() };
            for items in items.chunks(MAX_BATCH_ITEMS) {
                let payload = build_batch(template, mode, items.to_vec());
                let valid_from = state.last_valid_from + POSITION_STEP;
                let expires_at = state.last_expires_at.min(valid_from + MAX_VALIDITY_WINDOW);
                let window = ValidityWindow { valid_from, expires_at };
                reissues.push((self.append_position(state, &payload, window), payload));
            }
        }
        Reissues(reissues)
    }

    /// Whether a reissued cancel has taken `valid_from`, which would otherwise continue the session.
    pub(super) fn has_reissue_at(&self, valid_from: Timestamp) -> bool {
        let state = self.0.state.lock();
        state.last_caller_valid_from < valid_from && valid_from <= state.last_valid_from
    }
}
