//! The sessions that have named each order ID of an account. A cancel removes an order of any session or key, so a
//! session must not reissue one after another has reused the ID.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use jonquil_exchange::{Operation, Payload};
use jonquil_types::{Address, Timestamp};

use super::reissues::list_order_keys;
use super::renamings::OrderKey;
use super::{Session, SharedSession};

/// The number of uses at which the obsolete ones are first removed.
const MIN_PRUNING_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct OrderUsers {
    uses: HashMap<(Address, OrderKey), Vec<OrderUse>>,
    insertions_until_pruning: usize,
}

struct OrderUse {
    session: Weak<SharedSession>,
    valid_from: Timestamp,
}

impl OrderUse {
    /// Whether the transaction, or a cancel that may be its reissue, is unconfirmed.
    fn is_current(&self) -> bool {
        self.session.upgrade().is_some_and(|session| {
            let state = session.state.lock();
            state.get_floor() < self.valid_from.max(state.last_reissued)
                && state.retention_start < self.valid_from
        })
    }
}

impl OrderUsers {
    /// Records a signing for `account`. `session` is `None` for version 1.
    pub fn record_payload(
        &mut self,
        account: Address,
        payload: &Payload,
        session: Option<&Session>,
        valid_from: Timestamp,
    ) {
        for key in list_order_keys(Some(payload)) {
            let uses = self.uses.remove(&(account, key)).unwrap_or_default();
            let is_other = |other: &Arc<SharedSession>| session.is_none_or(|it| !Arc::ptr_eq(&it.0, other));
            for other in uses.iter().filter_map(|it| it.session.upgrade()).filter(is_other) {
                let state = &mut *other.state.lock();
                state.unretained_orders.insert((state.last_valid_from, key));
            }
        }
        let Some(session) = session else { return };
        for item in payload.operation.get_items() {
            let mut insert_use = |key| {
                self.insert_use((account, key), OrderUse { session: Arc::downgrade(&session.0), valid_from })
            };
            match *item {
                Operation::Place { market, order_id, .. } | Operation::Cancel { market, order_id } => {
                    insert_use((market, order_id));
                }
                Operation::Replace { market, order_id, new_order_id, .. } => {
                    insert_use((market, order_id));
                    insert_use((market, new_order_id));
                }
                _ => {}
            }
        }
    }

    fn insert_use(&mut self, key: (Address, OrderKey), order_use: OrderUse) {
        if self.insertions_until_pruning == 0 {
            self.uses.retain(|_, uses| {
                uses.retain(OrderUse::is_current);
                !uses.is_empty()
            });
            self.insertions_until_pruning = MIN_PRUNING_COUNT.max(self.uses.values().map(Vec::len).sum());
            self.uses.shrink_to(2 * self.insertions_until_pruning);
        }
        self.insertions_until_pruning -= 1;
        self.uses.entry(key).or_default().push(order_use);
    }
}

#[cfg(test)]
mod tests {
    use jonquil_exchange::{Delegation, Side, TimeInForce};
    use jonquil_types::testing::derive_account_key;
    use jonquil_types::{ChainId, Transaction};

    use super::*;
    use crate::session::registry::find_session;
    use crate::{TransactionSigner, reserve_window};

    const CANCEL: Operation = Operation::Cancel { market: 0, order_id: 1 };

    fn create_signer() -> TransactionSigner {
        TransactionSigner::new(
            derive_account_key(crate::signing::draw_random_number(), 0),
            ChainId::default(),
        )
    }

    fn build_order(order_id: u64) -> Operation {
        let (side, time_in_force) = (Side::Buy, TimeInForce::PostOnly);
        Operation::Place { market: 0, order_id, side, price: 1, quantity: 1, time_in_force }
    }

    fn count_reissues(cancel: &Transaction) -> usize {
        let session = find_session(cancel, std::process::id()).unwrap();
        session.record_submission(cancel, true);
        session.reissue_removals(&[cancel.get_window().valid_from]).1.len()
    }

    #[test]
    fn cancel_is_not_reissued_after_another_session_or_key_has_reused_its_id() {
        for (source, order_id, expected_count) in [
            ("session", 1, 0),
            ("version 1", 1, 0),
            ("trade key", 1, 0),
            ("session", 2, 1),
            ("account", 1, 1),
        ] {
            let (signer, order) = (create_signer(), build_order(order_id));
            let delegation = Delegation { account: signer.get_address(), grant_id: 0 };
            signer.open_session().sign_operation(build_order(1), b"").unwrap();
            let cancel = signer.open_session().sign_operation(CANCEL, b"").unwrap();
            let result = match source {
                "session" => signer.open_session().sign_operation(order, b""),
                "version 1" => signer.sign_in_window(order, b"", reserve_window()),
                "trade key" => create_signer().with_delegation(delegation).sign_operation(order, b""),
                _ => create_signer().sign_operation(order, b""),
            };
            result.unwrap();
            assert_eq!(count_reissues(&cancel), expected_count, "order {order_id} of another {source}");
        }
    }

    #[test]
    fn uses_of_confirmed_transactions_are_removed() {
        let (mut users, signer) = (OrderUsers::default(), create_signer());
        let session = signer.create_session();
        for order_id in 0..3 * MIN_PRUNING_COUNT as u64 {
            let (payload, window) = (build_order(order_id).into(), reserve_window());
            let order = session.sign_payload(&payload, window).unwrap();
            users.record_payload(signer.get_address(), &payload, Some(&session), window.valid_from);
            session.record_confirmation(&order);
            assert!(users.uses.len() <= MIN_PRUNING_COUNT);
        }
    }
}
