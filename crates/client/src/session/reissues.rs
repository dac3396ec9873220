//! A session passes a cancel only if it keeps its effect. It *reissues* the cancel: it signs the items again at its end,
//! where the chain orders them after every order that they can match, and before any that is signed later.

use foldhash::HashMap;
use jonquil_exchange::{BatchMode, MAX_BATCH_ITEMS, MarketId, Operation, OrderId, Payload};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Timestamp, Transaction, ValidityWindow};

use super::{POSITION_STEP, Reservation, Session, Slot, State};

pub(super) type OrderKey = (MarketId, OrderId);

/// The highest `valid_from` of each order and each removal item among the retained transactions.
#[derive(Default)]
struct LastUses {
    orders: HashMap<OrderKey, Timestamp>,
    /// The key is the encoded item.
    removals: HashMap<Vec<u8>, Timestamp>,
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

pub(super) fn cancels_order(item: &Operation, key: OrderKey) -> bool {
    match *item {
        Operation::Cancel { market, order_id } => key == (market, order_id),
        Operation::CancelAll { market, from_order_id } => {
            market.is_none_or(|market| market == key.0) && key.1 >= from_order_id
        }
        _ => false,
    }
}

/// Returns a batch of `items` with the sponsor and the delegation of `template`.
pub(super) fn build_batch(template: &Payload, items: Vec<Operation>) -> Payload {
    let operation = Operation::Batch { mode: BatchMode::PerItem, items };
    Payload { sponsor: template.sponsor, delegation: template.delegation, ..operation.into() }
}

fn encode_item(item: &Operation) -> Vec<u8> {
    Payload::from(item.clone()).to_bytes()
}

impl Slot {
    pub(super) fn decode_removal(&self) -> Option<Payload> {
        Payload::from_bytes(self.transaction.as_ref().filter(|_| self.is_removal)?.get_payload()).ok()
    }
}

impl LastUses {
    fn new(state: &State) -> Self {
        let mut uses = Self::default();
        for (&time, slot) in state.retained.range(..) {
            uses.orders.extend(slot.order_keys.iter().map(|key| (*key, time)));
            if let Some(payload) = slot.decode_removal() {
                uses.removals.extend(payload.operation.get_items().iter().map(|it| (encode_item(it), time)));
            }
        }
        uses
    }

    fn is_repeated(&self, item: &Operation, valid_from: Timestamp) -> bool {
        self.removals.get(&encode_item(item)) > Some(&valid_from)
    }

    /// Whether `item` is a cancel that matches no order after `valid_from`.
    fn can_reissue(&self, item: &Operation, valid_from: Timestamp) -> bool {
        match *item {
            Operation::Cancel { market, order_id } => {
                self.orders.get(&(market, order_id)) < Some(&valid_from)
            }
            Operation::CancelAll { .. } => {
                !self.orders.iter().any(|(key, time)| *time > valid_from && cancels_order(item, *key))
            }
            _ => false,
        }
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
                let items = payload.operation.get_items().iter().filter(|item| !uses.is_repeated(item, time));
                if !items.clone().all(|item| uses.can_reissue(item, time)) {
                    break;
                }
                cancels.push(build_batch(&payload, items.cloned().collect()));
            }
            passed_count += 1;
        }
        let reissues = self.reserve_reissues(&mut state, &cancels);
        drop(state);
        (passed_count, reissues.sign_transactions())
    }

    /// Takes the abandoned `removals` that a node has called invalid, with their `valid_from`. That node may be faulty, and
    /// an abandoned order can still execute. An item that also matches a later order is reissued only for those orders.
    pub(super) fn reissue_invalid(&self, state: &mut State, removals: &[(Timestamp, Payload)]) -> Reissues {
        if removals.is_empty() {
            return Reissues::default();
        }
        let uses = LastUses::new(state);
        let build_cancel = |&(time, ref payload): &(Timestamp, Payload)| {
            let (mut items, narrowed_items): (Vec<_>, Vec<_>) = (payload.operation.get_items().iter())
                .filter(|item| !uses.is_repeated(item, time))
                .cloned()
                .partition(|item| uses.can_reissue(item, time));
            items.extend(
                (state.abandoned_orders.range(..time).flat_map(|(_, keys)| keys))
                    .filter(|key| narrowed_items.iter().any(|item| cancels_order(item, **key)))
                    .map(|&(market, order_id)| Operation::Cancel { market, order_id })
                    .filter(|item| uses.can_reissue(item, time)),
            );
            build_batch(payload, items)
        };
        let cancels = Vec::from_iter(removals.iter().map(build_cancel));
        self.reserve_reissues(state, &cancels)
    }

    /// Merges the items of `cancels` into full batches at the end of the session.
    fn reserve_reissues(&self, state: &mut State, cancels: &[Payload]) -> Reissues {
        let mut items = Vec::from_iter(cancels.iter().flat_map(|it| it.operation.get_items()).cloned());
        items.sort_by_cached_key(encode_item);
        items.dedup();
        let reserve_batch = |items: &[Operation]| {
            let (payload, valid_from) =
                (build_batch(&cancels[0], items.to_vec()), state.last_valid_from + POSITION_STEP);
            let expires_at = state.last_expires_at.min(valid_from + MAX_VALIDITY_WINDOW);
            (self.append_position(state, &payload, ValidityWindow { valid_from, expires_at }), payload)
        };
        Reissues(items.chunks(MAX_BATCH_ITEMS).map(reserve_batch).collect())
    }

    /// Whether a reissued cancel has taken `valid_from`, which would otherwise continue the session.
    pub(super) fn has_reissue_at(&self, valid_from: Timestamp) -> bool {
        let state = self.0.state.lock();
        state.last_caller_valid_from < valid_from && valid_from <= state.last_valid_from
    }
}
