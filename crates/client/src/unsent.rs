//! The transactions that this process has signed, and that at most one client has submitted.
//!
//! Only for these does a refusal show that no node has accepted them. The bytes cannot show that: the signer chooses
//! the window, and a restarted application may submit what its predecessor stored.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Weak};

use foldhash::HashMap;
use jonquil_api::locks::Mutex;
use jonquil_types::{Timestamp, Transaction, TransactionId};

/// The number of entries at which the expired ones are first removed.
const MIN_PRUNING_COUNT: usize = 1024;
/// If more entries are unexpired, all are forgotten, and their refusals give `Outcome::Unknown`.
const MAX_UNSENT_COUNT: usize = 1 << 21;

/// Only the threads of callers lock it. In Python they hold the GIL, so no fork copies it while it is locked.
static UNSENT: LazyLock<Mutex<UnsentSet>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct UnsentSet {
    /// The signing number and the `expires_at` of each transaction.
    entries: HashMap<TransactionId, (u64, Timestamp)>,
    signing_count: u64,
    pruning_count: usize,
    /// The flag of each [`FirstSubmission`], whose future may run on a thread that must not take the lock.
    first_submissions: HashMap<TransactionId, Weak<AtomicBool>>,
    submission_pruning_count: usize,
}

/// The first submission of a transaction, until its outcome. The flag is set by a separate submission of the same bytes.
pub(crate) struct FirstSubmission(Arc<AtomicBool>);

impl FirstSubmission {
    pub fn is_repeated(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }
}

/// Declares that `transaction` has just been signed and has been sent nowhere, so that its first submission may end as
/// [`Outcome::Refused`](crate::Outcome::Refused). [`TransactionSigner`](crate::TransactionSigner) calls it
/// whenever it chooses the nonce. With the caller's nonce, signing may reproduce bytes that were sent before.
pub fn record_signing(transaction: &Transaction) {
    let unsent = &mut *UNSENT.lock();
    if unsent.entries.len() >= unsent.pruning_count {
        let now = Timestamp::read_system_clock();
        unsent.entries.retain(|_, (_, expires_at)| now < *expires_at);
        if unsent.entries.len() > MAX_UNSENT_COUNT {
            unsent.entries.clear();
        }
        unsent.pruning_count = MIN_PRUNING_COUNT.max(2 * unsent.entries.len());
    }
    unsent.entries.insert(transaction.get_id(), (unsent.signing_count, transaction.get_window().expires_at));
    unsent.signing_count += 1;
}

/// Returns the number that the next signed transaction gets.
pub(crate) fn get_signing_count() -> u64 {
    UNSENT.lock().signing_count
}

/// Call it before each submission. Returns `None` unless this is the first one of the transaction `id`, and its signing
/// number is at least `min_signing_number`. `joins_submission` tells whether it shares the resolution of an open one.
pub(crate) fn register_submission(
    id: TransactionId,
    min_signing_number: u64,
    joins_submission: impl FnOnce() -> bool,
) -> Option<FirstSubmission> {
    let mut unsent = UNSENT.lock();
    let Some((signing_number, _)) = unsent.entries.remove(&id) else {
        let flag = unsent.first_submissions.get(&id)?.upgrade()?;
        drop(unsent);
        flag.fetch_or(!joins_submission(), Ordering::SeqCst);
        return None;
    };
    if unsent.first_submissions.len() >= unsent.submission_pruning_count {
        unsent.first_submissions.retain(|_, flag| flag.strong_count() > 0);
        unsent.submission_pruning_count = MIN_PRUNING_COUNT.max(2 * unsent.first_submissions.len());
    }
    let flag = Arc::default();
    unsent.first_submissions.insert(id, Arc::downgrade(&flag));
    (signing_number >= min_signing_number).then_some(FirstSubmission(flag))
}
