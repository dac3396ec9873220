//! The sessions of this process, so that a client finds the session of a transaction from its bytes.
//!
//! Only the threads of callers lock the registry. In Python they hold the GIL, so no fork copies it while it is locked.
//! A child discards it, and so never locks a session that a thread of its parent was using.

use std::sync::{Arc, LazyLock, MutexGuard, Weak};
use std::time::Duration;

use foldhash::HashMap;
use jonquil_api::locks::Mutex;
use jonquil_exchange::Payload;
use jonquil_types::{Address, ChainId, Timestamp, Transaction};

use super::{Reservation, Session, SharedSession, SignFunction};
use crate::clock::process::ClockHandle;
use crate::signing::SigningError;
use crate::{TransactionSigner, record_signing};

/// Divides the contention of signing threads, and the pause of a pruning.
const SHARD_COUNT: usize = 64;
/// The number of sessions of a shard at which the finished ones are first removed.
const MIN_PRUNING_COUNT: usize = 64;

static SHARDS: LazyLock<[Mutex<Shard>; SHARD_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|_| Mutex::default()));

/// The signer, and the account and grant of its delegation.
type SignerKey = (ChainId, Address, Option<(Address, u64)>);

#[derive(Default)]
struct Shard {
    process_id: u32,
    sessions: HashMap<(Address, u64), Session>,
    default_sessions: HashMap<SignerKey, Weak<SharedSession>>,
    pruning_count: usize,
}

impl Shard {
    fn insert_session(
        &mut self,
        signer: Address,
        session: Session,
        read_time: impl FnOnce() -> Timestamp,
    ) -> Session {
        if self.sessions.len() >= self.pruning_count {
            self.prune_sessions(read_time());
        }
        self.sessions.insert((signer, session.get_session_id()), session.clone());
        session
    }

    fn prune_sessions(&mut self, now: Timestamp) {
        self.sessions.retain(|_, session| Arc::strong_count(&session.0) > 1 || !session.is_finished(now));
        self.default_sessions.retain(|_, session| session.strong_count() > 0);
        self.pruning_count = MIN_PRUNING_COUNT.max(2 * self.sessions.len());
        self.sessions.shrink_to(self.pruning_count);
        self.default_sessions.shrink_to(self.pruning_count);
    }

    fn find_default_session(&self, signer: &TransactionSigner) -> Option<Session> {
        self.default_sessions.get(&get_signer_key(signer))?.upgrade().map(Session)
    }
}

fn get_signer_key(signer: &TransactionSigner) -> SignerKey {
    let delegation = signer.delegation.map(|delegation| (delegation.account, delegation.grant_id));
    (signer.chain_id, signer.get_address(), delegation)
}

fn lock_shard(signer: Address, process_id: u32) -> MutexGuard<'static, Shard> {
    let mut shard = SHARDS[usize::from(signer.0[0]) % SHARD_COUNT].lock();
    if shard.process_id != process_id {
        *shard = Shard { process_id, ..Shard::default() };
    }
    shard
}

/// Returns the next position of the default session of `signer`.
pub(crate) fn reserve_default_position(
    signer: &TransactionSigner,
    payload: &Payload,
    clock: &ClockHandle,
    lifetime: Duration,
) -> Result<Reservation, SigningError> {
    let address = signer.get_address();
    let mut shard = lock_shard(address, clock.process_id);
    let (session, window) = (shard.find_default_session(signer), clock.reserve_window(lifetime)?);
    let session = match session {
        Some(session) if session.can_continue(window.valid_from) => session,
        _ => {
            let session = signer.create_session();
            shard.default_sessions.insert(get_signer_key(signer), Arc::downgrade(&session.0));
            shard.insert_session(address, session, || clock.read_time())
        }
    };
    session.evict_old_slots(window.valid_from);
    session.reserve_position(payload, || Ok(window))
}

pub(crate) fn open_session(signer: &TransactionSigner, clock: &ClockHandle) -> Session {
    let (address, session) = (signer.get_address(), signer.create_session());
    lock_shard(address, clock.process_id).insert_session(address, session, || clock.read_time())
}

/// Returns `None` for version 1, and for a transaction that another process has signed.
pub(crate) fn find_session(transaction: &Transaction, process_id: u32) -> Option<Session> {
    let (signer, position) = (transaction.get_signer(), transaction.get_session_position()?);
    lock_shard(signer, process_id).sessions.get(&(signer, position.session_id)).cloned()
}

/// [`record_signing`] for a version 2 transaction whose position the caller has chosen. Adopt the transactions of a session
/// in their order, each before its submission, and let none name a predecessor that has expired by then.
/// `sign_transaction` signs skips.
pub fn adopt_transaction(transaction: &Transaction, sign_transaction: impl SignFunction) {
    record_signing(transaction);
    let Some(position) = transaction.get_session_position() else { return };
    let signer = transaction.get_signer();
    let mut shard = lock_shard(signer, std::process::id());
    let session = match shard.sessions.get(&(signer, position.session_id)) {
        Some(session) => session.clone(),
        None => shard.insert_session(
            signer,
            Session::new(position.session_id, sign_transaction),
            Timestamp::read_system_clock,
        ),
    };
    let payload = Payload::from_bytes(transaction.get_payload()).ok();
    session.evict_old_slots(Timestamp::read_system_clock());
    session.0.state.lock().append_slot(transaction.get_window(), payload.as_ref());
}

#[cfg(test)]
mod tests {
    use jonquil_exchange::Operation;
    use jonquil_types::{PublicKey, Signature};

    use super::*;
    use crate::build_default_window;

    fn sign_in_new_session(shard: &mut Shard, session_id: u64, now: Timestamp) -> (Session, Transaction) {
        let signer = PublicKey([7; 32]);
        let session = Session::new(session_id, move |position, window, payload: &[u8]| {
            Transaction::sign_externally_in_session(signer, position, window, payload, |_| Signature([0; 64]))
        });
        let payload = Payload::from(Operation::Cancel { market: 0, order_id: 1 });
        let transaction = session.sign_payload(&payload, build_default_window(now)).unwrap();
        (shard.insert_session(signer, session, Timestamp::read_system_clock), transaction)
    }

    #[test]
    fn registry_keeps_only_sessions_that_are_in_use_or_can_still_execute() {
        let (mut shard, now) = (Shard::default(), Timestamp::read_system_clock() + Duration::from_secs(3600));
        let (_open_session, _) = sign_in_new_session(&mut shard, 0, now);
        sign_in_new_session(&mut shard, 1, now);
        for session_id in 2..100_000 {
            let (session, transaction) = sign_in_new_session(&mut shard, session_id, now);
            session.record_confirmation(&transaction);
            assert!(shard.sessions.len() <= MIN_PRUNING_COUNT);
        }
        shard.prune_sessions(now + Duration::from_secs(29));
        assert_eq!(shard.sessions.len(), 2);
        shard.prune_sessions(now + Duration::from_secs(30));
        assert_eq!(Vec::from_iter(shard.sessions.values().map(Session::get_session_id)), [0]);
    }
}
