//! Keeps forged signatures from slowing the one thread that verifies the submissions of all clients.
//!
//! One of them makes its whole batch several times dearer. A client that has sent one is therefore *isolated*: its calls
//! are verified apart from those of the others, and such clients have equal shares of a rate of forged signatures.

use std::time::Duration;

use foldhash::HashMap;
use jonquil_rpc::{Admission, QueuedCall, Refusal};
use jonquil_submission::ClientId;
use jonquil_types::{CachingVerifier, Transaction, VerifiedTransaction};
use tokio::time::Instant;

const ISOLATION_DURATION: Duration = Duration::from_secs(5);
/// The inverse of the shared rate. At that rate, forged signatures take about a tenth of the thread.
const FORGERY_COST: Duration = Duration::from_millis(2);
/// What each signature of a call with a forged one adds, because it is verified again. Other calls cost nothing.
const REPETITION_COST: Duration = Duration::from_micros(200);
/// The calls of an isolated client are refused while its debt is at least this.
const MAX_DEBT: Duration = Duration::from_millis(256);
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

/// `None` stands for a forged transaction.
type Verdicts = Vec<Option<Transaction>>;

struct Isolation {
    ends_at: Instant,
    /// The cost of the client's calls that its share of the rate has not yet repaid.
    debt: Duration,
}

pub(super) struct IsolatingVerifier {
    verifier: CachingVerifier,
    isolations: HashMap<ClientId, Isolation>,
    /// When the ended `isolations` were last removed, and the debts of the others reduced.
    swept_at: Instant,
}

impl IsolatingVerifier {
    pub fn new(verifier: CachingVerifier) -> Self {
        Self { verifier, isolations: HashMap::default(), swept_at: Instant::now() }
    }

    /// Refuses the calls that exceed the rate of isolated clients, and returns the others in order.
    pub fn verify_calls(&mut self, calls: Vec<QueuedCall>) -> Vec<(QueuedCall, Verdicts)> {
        let now = Instant::now();
        if self.swept_at + SWEEP_INTERVAL <= now {
            self.isolations.retain(|_, isolation| now < isolation.ends_at);
            self.repay_debts(now - self.swept_at);
            self.swept_at = now;
        }
        let mut admitted = Vec::with_capacity(calls.len());
        for call in calls {
            let isolation = self.isolations.get(&call.arrival.client);
            if isolation.is_some_and(|it| it.debt >= MAX_DEBT) {
                _ = call.reply.send(Admission::refuse_all(call.transactions.len(), Refusal::Overloaded));
                continue;
            }
            admitted.push((call, isolation.is_some()));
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
                self.isolate_client(call.arrival.client, &verdicts, now);
            }
            (call, verdicts)
        };
        admitted.into_iter().map(attach_verdicts).collect()
    }

    /// `verdicts` are those of one call of `client`.
    fn isolate_client(&mut self, client: ClientId, verdicts: &Verdicts, now: Instant) {
        let forged_count = verdicts.iter().filter(|verdict| verdict.is_none()).count();
        let cost = FORGERY_COST * forged_count as u32 + REPETITION_COST * verdicts.len() as u32;
        let isolation =
            self.isolations.entry(client).or_insert(Isolation { ends_at: now, debt: Duration::ZERO });
        isolation.debt += cost;
        isolation.ends_at = now + ISOLATION_DURATION;
    }

    /// Divides `elapsed` equally among the debts. What one does not need goes to the others, so an idle client reduces
    /// no share.
    fn repay_debts(&mut self, mut elapsed: Duration) {
        let mut debts = Vec::from_iter(self.isolations.values_mut().map(|isolation| &mut isolation.debt));
        debts.sort_unstable();
        for (remaining_count, debt) in (1..=debts.len() as u32).rev().zip(debts) {
            let share = (elapsed / remaining_count).min(*debt);
            *debt -= share;
            elapsed -= share;
        }
    }
}
