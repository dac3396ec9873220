//! Sends one batch to the upstreams in turn. A refusal proves nothing, so the next upstream is asked too.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use jonquil_mempool::AdmissionError;
use jonquil_rpc::{Admission, Inserted, Refusal};
use jonquil_types::{Height, TokenBucket, Transaction};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::Upstreams;

/// The timeout is below half of the client's request timeout, so that the answer of a second upstream is still in time.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(700);
/// Retrying all that an overloaded network refuses would multiply the overload, so each retried
/// transaction costs this much of a budget.
const OVERLOAD_RETRY_COST: Duration = Duration::from_millis(5);
const OVERLOAD_RETRY_BURST: Duration = Duration::from_secs(1);

pub(super) struct Dispatcher {
    pub upstreams: Arc<Upstreams>,
    overload_budget: Mutex<TokenBucket<Instant>>,
}

pub(super) struct Delivery {
    /// The highest height at which an upstream claims to have refused a transaction.
    pub claimed_height: Height,
    /// For each transaction, the upstream that has or may have accepted it and its answer, or else the refusal.
    pub results: Vec<Result<(usize, Inserted), Refusal>>,
}

/// One send of the transactions at `indexes` in the batch.
struct Attempt {
    upstream: usize,
    indexes: Vec<usize>,
    receiver: oneshot::Receiver<Admission>,
}

fn is_overload(refusal: &Refusal) -> bool {
    matches!(
        refusal,
        Refusal::Overloaded | Refusal::Refused(AdmissionError::MempoolFull | AdmissionError::AccountLimit)
    )
}

/// Whether `refusal` is about the upstream, and so says less than any other.
fn is_unavailability(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::NodeBehind | Refusal::ChainStalled | Refusal::ChainHalted)
}

impl Dispatcher {
    pub fn new(upstreams: Arc<Upstreams>) -> Self {
        Self { upstreams, overload_budget: Mutex::new(TokenBucket::new(Instant::now())) }
    }

    /// Queues the first attempt at once, so that batches reach an upstream in the order of the calls.
    /// A transaction at one of `held_indexes` that cannot pay goes to no further upstream. That one could accept it
    /// after the first has accepted a later transaction of its signer.
    pub fn deliver_transactions(
        self: Arc<Self>,
        transactions: Vec<Transaction>,
        held_indexes: HashSet<usize>,
        avoided_upstream: Option<usize>,
    ) -> impl Future<Output = Delivery> + use<> {
        let mut order = self.upstreams.list_preferred();
        order.sort_by_key(|upstream| Some(*upstream) == avoided_upstream);
        let mut order = order.into_iter();
        let results = vec![Err(Refusal::NodeBehind); transactions.len()];
        let mut delivery = Delivery { claimed_height: Height(0), results };
        let mut next_attempt =
            self.start_attempt(&mut order, &transactions, (0..transactions.len()).collect());
        async move {
            let mut refusing_upstream = None;
            while let Some(attempt) = next_attempt {
                let (upstream, sent_count) = (attempt.upstream, attempt.indexes.len());
                let (open_indexes, accepted_count) =
                    self.record_attempt(attempt, &held_indexes, &mut delivery).await;
                // Without this, an upstream that refuses everything would stay the first choice.
                if let Some(previous) = refusing_upstream.filter(|_| accepted_count == sent_count) {
                    self.upstreams.suspend_upstream(previous, "it refused a batch that another accepted");
                }
                refusing_upstream = (accepted_count == 0).then_some(upstream);
                next_attempt = self.start_attempt(&mut order, &transactions, open_indexes);
            }
            delivery
        }
    }

    fn start_attempt(
        &self,
        order: &mut impl Iterator<Item = usize>,
        transactions: &[Transaction],
        indexes: Vec<usize>,
    ) -> Option<Attempt> {
        if indexes.is_empty() {
            return None;
        }
        let select_transactions = || indexes.iter().map(|index| transactions[*index].clone()).collect();
        let (upstream, receiver) = order.find_map(|upstream| {
            Some((upstream, self.upstreams.send_transactions(upstream, select_transactions())?))
        })?;
        Some(Attempt { upstream, indexes, receiver })
    }

    /// Returns the indexes to send to the next upstream, and the number of accepted transactions.
    async fn record_attempt(
        &self,
        attempt: Attempt,
        held_indexes: &HashSet<usize>,
        delivery: &mut Delivery,
    ) -> (Vec<usize>, usize) {
        let Attempt { upstream, indexes, receiver } = attempt;
        let Ok(Ok(admission)) = timeout(ADMISSION_TIMEOUT, receiver).await else {
            self.upstreams.suspend_upstream(upstream, "it leaves a batch of transactions unanswered");
            // They may commit, so a client must not hear that they were refused.
            indexes.iter().for_each(|index| delivery.results[*index] = Ok((upstream, Inserted::New)));
            return (indexes, 0);
        };
        let (mut open_indexes, mut accepted_count) = (Vec::new(), 0);
        for (index, verdict) in indexes.into_iter().zip(admission.results) {
            let result = &mut delivery.results[index];
            let refusal = match verdict {
                Ok(inserted) => {
                    (*result, accepted_count) = (Ok((upstream, inserted)), accepted_count + 1);
                    continue;
                }
                Err(refusal) => refusal,
            };
            let is_held = refusal == AdmissionError::InsufficientFee.into() && held_indexes.contains(&index);
            if !is_held && (!is_overload(&refusal) || self.take_retry_token()) {
                open_indexes.push(index);
            }
            // This node has verified the signature.
            let is_plausible = refusal != Refusal::InvalidSignature;
            if is_plausible && result.as_ref().is_err_and(is_unavailability) {
                delivery.claimed_height = delivery.claimed_height.max(admission.height);
                *result = Err(refusal);
            }
        }
        (open_indexes, accepted_count)
    }

    fn take_retry_token(&self) -> bool {
        let (mut budget, now) = (self.overload_budget.lock(), Instant::now());
        let is_available = budget.get_debt(now) < OVERLOAD_RETRY_BURST;
        if is_available {
            budget.add_cost(OVERLOAD_RETRY_COST, now);
        }
        is_available
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::forwarding::tests::build_forwarder;

    #[tokio::test]
    async fn a_held_transaction_that_cannot_pay_goes_to_no_further_upstream() {
        let (sender, receiver) = oneshot::channel();
        let (unpaid, conflict) = (AdmissionError::InsufficientFee, AdmissionError::NonceConflict);
        let results = Vec::from([unpaid, unpaid, conflict].map(|error| Err(error.into())));
        sender.send(Admission { height: Height(1), results }).unwrap();
        let mut delivery = Delivery { claimed_height: Height(0), results: vec![Err(Refusal::NodeBehind); 3] };
        let (attempt, held_indexes) =
            (Attempt { upstream: 0, indexes: vec![0, 1, 2], receiver }, HashSet::from_iter([0, 2]));
        let dispatcher = build_forwarder().dispatcher;
        assert_eq!(dispatcher.record_attempt(attempt, &held_indexes, &mut delivery).await, (vec![1, 2], 0));
    }

    #[tokio::test]
    async fn a_delivery_keeps_whether_the_upstream_already_held_a_transaction() {
        let ((sender, receiver), answers) = (oneshot::channel(), [Inserted::New, Inserted::AlreadyPending]);
        sender.send(Admission { height: Height(1), results: answers.map(Ok).into() }).unwrap();
        let mut delivery = Delivery { claimed_height: Height(0), results: vec![Err(Refusal::NodeBehind); 2] };
        let attempt = Attempt { upstream: 0, indexes: vec![0, 1], receiver };
        build_forwarder().dispatcher.record_attempt(attempt, &HashSet::default(), &mut delivery).await;
        assert_eq!(delivery.results, answers.map(|inserted| Ok((0, inserted))));
    }
}
