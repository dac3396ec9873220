//! The sessions of this process, so that a client finds the session of a transaction from its bytes.
//!
//! Only the threads of callers lock the registry. In Python they hold the GIL, so no fork copies it while it is locked.
//! A child discards it, and so never locks a session that a thread of its parent was using.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, MutexGuard, Weak};

use foldhash::HashMap;
use jonquil_api::locks::Mutex;
use jonquil_exchange::Payload;
use jonquil_types::{Address, ChainId, Timestamp, Transaction, ValidityWindow};

use super::{Reservation, Session, SharedSession, SignFunction};
use crate::signing::SigningError;
use crate::{TransactionSigner, record_signing};

/// Divides the contention of signing threads, and the pause of a pruning.
const SHARD_COUNT: usize = 64;
/// The number of sessions of a shard at which the finished ones are first removed.
const MIN_PRUNING_COUNT: usize = 64;

static SHARDS: LazyLock<[Mutex<Shard>; SHARD_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|_| Mutex::default()));
/// A process ID in the upper half, and the number of its open clients in the lower.
static OPEN_CLIENTS: AtomicU64 = AtomicU64::new(0);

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
    fn insert_session(&mut self, signer: Address, session: Session) -> Session {
        if self.sessions.len() >= self.pruning_count {
            self.prune_sessions(Timestamp::read_system_clock());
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

/// Returns 0 if `open_clients` is inherited from the parent of `process_id`.
fn count_clients(open_clients: u64, process_id: u32) -> u32 {
    if open_clients >> 32 == u64::from(process_id) { open_clients as u32 } else { 0 }
}

/// Counts as an open client until it is released or dropped.
pub(crate) struct ClientRegistration {
    pub process_id: u32,
    is_released: AtomicBool,
}

impl ClientRegistration {
    pub fn new() -> Self {
        let process_id = std::process::id();
        let add_client =
            |value| Some(u64::from(process_id) << 32 | u64::from(count_clients(value, process_id) + 1));
        _ = OPEN_CLIENTS.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_client);
        Self { process_id, is_released: false.into() }
    }

    pub fn release_client(&self) {
        if !self.is_released.swap(true, Ordering::Relaxed) {
            let remove_client = |value| (count_clients(value, self.process_id) > 0).then(|| value - 1);
            _ = OPEN_CLIENTS.fetch_update(Ordering::Relaxed, Ordering::Relaxed, remove_client);
        }
    }
}

impl Drop for ClientRegistration {
    fn drop(&mut self) {
        self.release_client();
    }
}

/// Without one, no submission tells this process the outcome of what it signs.
pub(crate) fn has_open_client(process_id: u32) -> bool {
    count_clients(OPEN_CLIENTS.load(Ordering::Relaxed), process_id) > 0
}

/// Returns the next position of the default session of `signer`, or `None` in a process without a client, where nothing
/// would tell the session which of its transactions to abandon.
pub(crate) fn reserve_default_position(
    signer: &TransactionSigner,
    payload: &Payload,
    reserve_window: impl FnOnce() -> ValidityWindow,
) -> Option<Result<Reservation, SigningError>> {
    let (process_id, address) = (std::process::id(), signer.get_address());
    if !has_open_client(process_id) {
        return None;
    }
    let mut shard = lock_shard(address, process_id);
    let (session, window) = (shard.find_default_session(signer), reserve_window());
    let session = match session {
        Some(session) if session.can_continue(window.valid_from) => session,
        _ => {
            let session = signer.create_session();
            shard.default_sessions.insert(get_signer_key(signer), Arc::downgrade(&session.0));
            shard.insert_session(address, session)
        }
    };
    session.evict_old_slots(window.valid_from);
    Some(session.reserve_position(payload, || window))
}

pub(crate) fn open_session(signer: &TransactionSigner, process_id: u32) -> Session {
    lock_shard(signer.get_address(), process_id).insert_session(signer.get_address(), signer.create_session())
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
        None => shard.insert_session(signer, Session::new(position.session_id, sign_transaction)),
    };
    let payload = Payload::from_bytes(transaction.get_payload()).ok();
    session.evict_old_slots(Timestamp::read_system_clock());
    session.0.state.lock().append_slot(transaction.get_window(), payload.as_ref());
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
        (shard.insert_session(signer, session), transaction)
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
