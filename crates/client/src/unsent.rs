//! The transactions that this process has signed and no client has submitted.
//!
//! Only for these does a refusal show that no node has accepted them. The bytes cannot show that: the signer chooses
//! the window, and a restarted application may submit what its predecessor stored.

use std::sync::LazyLock;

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

/// Returns the signing number of the transaction `id` if this is its first submission.
pub(crate) fn take_signing_number(id: TransactionId) -> Option<u64> {
    UNSENT.lock().entries.remove(&id).map(|(number, _)| number)
}
