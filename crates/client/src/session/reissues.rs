//! A session passes a cancel only if it keeps its effect. It *reissues* the cancel: it signs the items again at its end,
//! where the chain orders them after every order that they can match, and before any that is signed later.
//!
//! The original may execute too. So only a cancel by ID is reissued: a second cancel-all would remove the orders that
//! other processes have placed since the first.

use foldhash::HashMap;
use jonquil_exchange::{BatchMode, MAX_BATCH_ITEMS, Operation, Payload};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Timestamp, Transaction, ValidityWindow};

use super::renamings::{OrderKey, cancels_order};
use super::{POSITION_STEP, Reservation, Session, Slot, State};

/// The highest `valid_from` of each order above the floor, and of each unconditional item of a retained removal.
#[derive(Default)]
struct LastUses {
    orders: HashMap<OrderKey, Timestamp>,
    /// The key is the encoded item with its delegation.
    removals: HashMap<Vec<u8>, Timestamp>,
    retention_start: Timestamp,
}

/// The reissued cancels, with their positions.
#[must_use]
#[derive(Default)]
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

/// Returns a batch of `items` with the sponsor and the delegation of `template`.
fn build_batch(template: &Payload, items: Vec<Operation>) -> Payload {
    let operation = Operation::Batch { mode: BatchMode::PerItem, items };
    Payload { sponsor: template.sponsor, delegation: template.delegation, ..operation.into() }
}

fn encode_item(payload: &Payload, item: &Operation) -> Vec<u8> {
    Payload { delegation: payload.delegation, ..item.clone().into() }.to_bytes()
}

/// Whether each item of `payload` takes effect only if all succeed, which depends on its position.
fn is_atomic(payload: &Payload) -> bool {
    matches!(payload.operation, Operation::Batch { mode: BatchMode::AllOrNothing, .. })
}

impl Slot {
    pub(super) fn decode_removal(&self) -> Option<Payload> {
        Payload::from_bytes(self.transaction.as_ref().filter(|_| self.is_removal)?.get_payload()).ok()
    }
}

impl LastUses {
    fn new(state: &State) -> Self {
        let mut uses = Self { retention_start: state.retention_start, ..Self::default() };
        for (&time, slot) in state.retained.range(..) {
            uses.orders.extend(slot.order_keys.iter().map(|key| (*key, time)));
            if let Some(payload) = slot.decode_removal().filter(|payload| !is_atomic(payload)) {
                let items = payload.operation.get_items();
                uses.removals.extend(items.iter().map(|item| (encode_item(&payload, item), time)));
            }
        }
        for &(time, key) in &state.unretained_orders {
            let last_time = uses.orders.entry(key).or_default();
            *last_time = time.max(*last_time);
        }
        uses
    }

    /// Returns the items of `payload` that no removal after `valid_from` repeats.
    fn list_unrepeated(&self, payload: &Payload, valid_from: Timestamp) -> Vec<Operation> {
        let is_last = |item: &&Operation| self.removals.get(&encode_item(payload, item)) <= Some(&valid_from);
        payload.operation.get_items().iter().filter(is_last).cloned().collect()
    }

    /// Whether `item` is a cancel by ID that matches no order after `valid_from`.
    fn can_reissue(&self, item: &Operation, valid_from: Timestamp) -> bool {
        let Operation::Cancel { market, order_id } = *item else { return false };
        self.retention_start < valid_from && self.orders.get(&(market, order_id)) < Some(&valid_from)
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
    /// The count ends at a removal that can be neither reissued nor left to a later one with the same items.
    pub(crate) fn reissue_removals(&self, times: &[Timestamp]) -> (usize, Vec<Transaction>) {
        let mut state = self.0.state.lock();
        let (mut last_uses, mut cancels, mut passed_count) = (None, Vec::new(), 0);
        for &time in times {
            if let Some(payload) = state.retained.get(&time).and_then(Slot::decode_removal) {
                let uses = last_uses.get_or_insert_with(|| LastUses::new(&state));
                let items = uses.list_unrepeated(&payload, time);
                if !items.iter().all(|item| !is_atomic(&payload) && uses.can_reissue(item, time)) {
                    break;
                }
                cancels.push(build_batch(&payload, items));
            }
            passed_count += 1;
        }
        let reissues = self.reserve_reissues(&mut state, &cancels);
        drop(state);
        (passed_count, reissues.sign_transactions())
    }

    /// Takes the abandoned `removals` that a node has called invalid, with their `valid_from`. That node may be faulty, and
    /// an abandoned order can still execute. A cancel-all is reissued only for those orders, by ID.
    pub(super) fn reissue_invalid(&self, state: &mut State, removals: &[(Timestamp, Payload)]) -> Reissues {
        if removals.is_empty() {
            return Reissues::default();
        }
        let uses = LastUses::new(state);
        let build_cancel = |&(time, ref payload): &(Timestamp, Payload)| {
            let (mut items, narrowed_items): (Vec<_>, Vec<_>) = uses
                .list_unrepeated(payload, time)
                .into_iter()
                .partition(|item| uses.can_reissue(item, time));
            items.extend(
                (state.abandoned_orders.range(..time).flat_map(|(_, keys)| keys))
                    .filter(|key| narrowed_items.iter().any(|item| cancels_order(item, **key)))
                    .map(|&(market, order_id)| Operation::Cancel { market, order_id })
                    .filter(|item| uses.can_reissue(item, time)),
            );
            build_batch(payload, items)
        };
        let cancels = Vec::from_iter(removals.iter().filter(|it| !is_atomic(&it.1)).map(build_cancel));
        self.reserve_reissues(state, &cancels)
    }

    /// Merges the items of adjacent `cancels` with one sponsor and delegation into full batches at the end of the session.
    fn reserve_reissues(&self, state: &mut State, cancels: &[Payload]) -> Reissues {
        let mut reissues = Vec::new();
        for group in cancels.chunk_by(|a, b| (a.sponsor, a.delegation) == (b.sponsor, b.delegation)) {
            let mut items = Vec::from_iter(group.iter().flat_map(|it| it.operation.get_items()).cloned());
            items.sort_by_cached_key(|item| encode_item(&group[0], item));
            items.dedup();
            for items in items.chunks(MAX_BATCH_ITEMS) {
                let (payload, valid_from) =
                    (build_batch(&group[0], items.to_vec()), state.last_valid_from + POSITION_STEP);
                let expires_at = state.last_expires_at.min(valid_from + MAX_VALIDITY_WINDOW);
                state.last_reissued = valid_from;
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
