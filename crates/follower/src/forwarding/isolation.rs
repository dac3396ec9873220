//! Keeps forged signatures from slowing the one thread that verifies the submissions of all clients.
//!
//! One of them makes its whole batch several times dearer. A client that has sent one is therefore *isolated*: its calls
//! are verified apart from those of the others, and all such clients share a rate.

use std::time::Duration;

use foldhash::HashMap;
use jonquil_mempool::ClientId;
use jonquil_rpc::{Admission, QueuedCall, Refusal};
use jonquil_types::{CachingVerifier, TokenBucket, Transaction, VerifiedTransaction};
use tokio::time::Instant;

const ISOLATION_DURATION: Duration = Duration::from_secs(5);
/// The inverse of the shared rate. At that rate, forged signatures take about a tenth of the thread.
const SIGNATURE_COST: Duration = Duration::from_millis(2);
/// The calls of isolated clients are refused while they are this far ahead of the rate.
const MAX_DEBT: Duration = Duration::from_millis(256);

/// `None` stands for a forged transaction.
type Verdicts = Vec<Option<Transaction>>;

pub(super) struct IsolatingVerifier {
    verifier: CachingVerifier,
    isolation_ends: HashMap<ClientId, Instant>,
    budget: TokenBucket<Instant>,
}

impl IsolatingVerifier {
    pub fn new(verifier: CachingVerifier) -> Self {
        Self { verifier, isolation_ends: HashMap::default(), budget: TokenBucket::new(Instant::now()) }
    }

    /// Refuses the calls that exceed the rate of isolated clients, and returns the others in order.
    pub fn verify_calls(&mut self, calls: Vec<QueuedCall>) -> Vec<(QueuedCall, Verdicts)> {
        let now = Instant::now();
        let mut admitted = Vec::with_capacity(calls.len());
        for call in calls {
            let is_isolated = self.isolation_ends.get(&call.arrival.client).is_some_and(|end| now < *end);
            if is_isolated && self.budget.get_debt(now) >= MAX_DEBT {
                _ = call.reply.send(Admission::refuse_all(call.transactions.len(), Refusal::Overloaded));
                continue;
            }
            self.budget
                .add_cost(SIGNATURE_COST * u32::from(is_isolated) * call.transactions.len() as u32, now);
            admitted.push((call, is_isolated));
        }
        let mut verdicts = [false, true].map(|is_isolated| {
            let calls = admitted.iter().filter(|it| it.1 == is_isolated);
            let transactions = calls.flat_map(|(call, _)| call.transactions.iter().cloned()).collect();
            let verdicts = self.verifier.verify_transactions(transactions).into_iter();
            verdicts.map(|verdict| verdict.ok().map(VerifiedTransaction::into_inner))
        });
        let attach_verdicts = |(call, is_isolated): (QueuedCall, bool)| {
            let verdicts =
                Vec::from_iter(verdicts[usize::from(is_isolated)].by_ref().take(call.transactions.len()));
            if verdicts.contains(&None) {
                self.isolate_client(call.arrival.client, now);
            }
            (call, verdicts)
        };
        admitted.into_iter().map(attach_verdicts).collect()
    }

    fn isolate_client(&mut self, client: ClientId, now: Instant) {
        if self.isolation_ends.len() == self.isolation_ends.capacity() {
            self.isolation_ends.retain(|_, end| now < *end);
            self.isolation_ends.reserve(self.isolation_ends.len());
        }
        self.isolation_ends.insert(client, now + ISOLATION_DURATION);
    }
}
