//! Sends one batch to the upstreams in turn. A refusal proves nothing, so the next upstream is asked too.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use jonquil_rpc::{Admission, Inserted, Refusal, RefusalMeaning};
use jonquil_submission::{AdmissionError, ClientId};
use jonquil_types::Height;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::DropGuard;

use super::item::Item;
use super::ranks::AcceptanceRanks;
use super::retry_budget::RetryBudget;
use crate::Upstreams;

/// The timeout is below half of the client's request timeout, so that the answer of a second upstream is still in time.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(700);

pub(super) struct Dispatcher {
    pub upstreams: Arc<Upstreams>,
    retry_budget: Mutex<RetryBudget>,
    /// The end of the newest attempt on each upstream.
    last_attempts: Mutex<HashMap<usize, AttemptEnd>>,
}

#[derive(Default)]
pub(super) struct Delivery {
    /// The highest height at which an upstream claims to have refused a transaction, but at most the highest certified one.
    pub claimed_height: Height,
    /// For each item, the upstream that has or may have accepted it and its answer, or else the refusal.
    pub results: Vec<Result<(usize, Inserted), Refusal>>,
}

/// Says whether the upstream left an attempt unanswered, once its transactions have gone to the next upstream.
type AttemptEnd = oneshot::Receiver<bool>;

/// One send of the transactions at `indexes` in the batch.
struct Attempt {
    upstream: usize,
    indexes: Vec<usize>,
    receiver: oneshot::Receiver<Admission>,
    deadline: Instant,
    /// The previous attempt on the same upstream, if that was still open.
    predecessor: Option<AttemptEnd>,
}

impl Attempt {
    /// Returns `None` if the upstream is silent. The open attempts on it then fail over together and in order,
    /// because new batches go to the next upstream at once.
    async fn receive_admission(&mut self, can_fail_over: bool) -> Option<Admission> {
        if let Some(predecessor) = self.predecessor.take()
            && predecessor.await == Ok(true)
            && can_fail_over
        {
            return self.receiver.try_recv().ok();
        }
        timeout_at(self.deadline, &mut self.receiver).await.ok()?.ok()
    }
}

/// A missing predecessor counts, because each refusal in an overload causes more of them.
fn is_overload(refusal: &Refusal) -> bool {
    use AdmissionError::*;
    matches!(refusal, Refusal::Overloaded | Refusal::Refused(MempoolFull | AccountLimit | PredecessorMissing))
}

/// Whether `refusal` is about the upstream, and so says less than any other.
fn is_unavailability(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::NodeBehind | Refusal::ChainStalled | Refusal::ChainHalted)
}

/// Whether the client should get the refusal `later` instead of `earlier`. A final refusal of a lagging upstream must
/// not hide that the transaction may have committed, or that another upstream may accept it later.
fn is_superseded(earlier: &Refusal, later: Refusal) -> bool {
    // Gossip may not have brought the predecessor yet. The fee hold retries, and verifies a refusal before it is final.
    if (*earlier, later)
        == (AdmissionError::InsufficientFee.into(), AdmissionError::PredecessorMissing.into())
    {
        return false;
    }
    is_unavailability(earlier)
        || ((later.matches_resend() || is_overload(&later))
            && !earlier.matches_resend()
            && !is_overload(earlier))
}

/// Whether each of `items` has a predecessor that the upstream lacks. Anyone can cause that at an honest upstream,
/// by sending the predecessor only to another.
fn lacks_only_predecessors<'a>(items: impl Iterator<Item = &'a Item>, admission: &Admission) -> bool {
    let missing = Err(AdmissionError::PredecessorMissing.into());
    items.zip(&admission.results).all(|(item, result)| item.has_predecessor() && *result == missing)
}

/// Returns `admission` with one result for each of `items`. Only a skip can lack its successor, so that claim about
/// another transaction counts as no answer, which any other refusal supersedes.
fn remove_skip_results<'a>(items: impl Iterator<Item = &'a Item>, admission: Admission) -> Admission {
    let mut results = admission.results.into_iter();
    let take_result = |item: &Item| match results.nth(item.count_transactions() - 1)? {
        Err(Refusal::Refused(AdmissionError::SkipWithoutSuccessor)) if !item.transaction.is_skip() => {
            Some(Err(Refusal::NodeBehind))
        }
        result => Some(result),
    };
    Admission { height: admission.height, results: items.filter_map(take_result).collect() }
}

/// Returns the ascending `open_indexes` with those of `sent_indexes` that must accompany them. Otherwise an upstream could
/// censor a session by accepting either an unpaid removal or its successor, since no other admits one of them alone.
fn add_dependent_indexes(
    items: &[Item],
    sent_indexes: &[usize],
    open_indexes: Vec<usize>,
    Delivery { results, .. }: &Delivery,
) -> Vec<usize> {
    let is_refused = |index: usize, error: AdmissionError| results[index] == Err(error.into());
    let is_open = |index: &usize| open_indexes.binary_search(index).is_ok();
    if results.iter().all(Result::is_ok) {
        return open_indexes;
    }
    let runs = sent_indexes.chunk_by(|left, right| items[*left].may_depend_on(&items[*right]));
    let select_indexes = |run: &[usize]| {
        let is_broken = run.windows(2).any(|pair| {
            is_refused(pair[0], AdmissionError::InsufficientFee)
                || is_refused(pair[1], AdmissionError::PredecessorMissing)
        });
        let is_resent = is_broken && run.iter().any(|index| is_open(index) || results[*index].is_ok());
        Vec::from_iter(run.iter().copied().filter(|index| is_resent || is_open(index)))
    };
    runs.flat_map(select_indexes).collect()
}

impl Dispatcher {
    pub fn new(upstreams: Arc<Upstreams>) -> Self {
        Self { upstreams, last_attempts: Mutex::default(), retry_budget: Mutex::new(RetryBudget::new()) }
    }

    /// Queues the first attempt at once, so that batches reach an upstream in the order of the calls.
    /// An item that gets the refusal at its index in `expected_refusals` goes to no further upstream.
    /// `first_attempt_guard` is dropped before a second attempt.
    pub fn deliver_transactions(
        self: Arc<Self>,
        items: Vec<Item>,
        expected_refusals: HashMap<usize, Refusal>,
        ranks: AcceptanceRanks,
        first_attempt_guard: DropGuard,
    ) -> impl Future<Output = Delivery> + use<> {
        let mut order = self.upstreams.list_preferred();
        ranks.sort_upstreams(&mut order);
        let mut order = order.into_iter();
        let results = vec![Err(Refusal::NodeBehind); items.len()];
        let mut delivery = Delivery { claimed_height: Height(0), results };
        let mut next_attempt = self.start_attempt(&mut order, &items, (0..items.len()).collect());
        async move {
            let (mut refusing_upstream, mut first_attempt_guard) = (None, Some(first_attempt_guard));
            let mut retry_count = 0;
            while let Some((mut attempt, end_sender)) = next_attempt {
                let (upstream, sent_count) = (attempt.upstream, attempt.indexes.len());
                let admission = attempt.receive_admission(order.len() > 0).await;
                let is_unanswered = admission.is_none();
                let iter_sent = || attempt.indexes.iter().map(|index| &items[*index]);
                let admission = admission.map(|it| remove_skip_results(iter_sent(), it));
                let is_excused =
                    admission.as_ref().is_some_and(|it| lacks_only_predecessors(iter_sent(), it));
                let (open_indexes, accepted_count) = self.record_attempt(
                    upstream,
                    attempt.indexes.iter().map(|index| (*index, items[*index].client)).collect(),
                    admission,
                    &expected_refusals,
                    &mut delivery,
                );
                let open_indexes = add_dependent_indexes(&items, &attempt.indexes, open_indexes, &delivery);
                if retry_count > 0 && !is_unanswered {
                    let is_last =
                        |index: &usize| order.len() == 0 || open_indexes.binary_search(index).is_err();
                    for index in attempt.indexes.iter().copied().filter(is_last) {
                        self.record_retries(items[index].client, &delivery.results[index], retry_count);
                    }
                }
                retry_count += 1;
                // Without this, an upstream that refuses everything would stay the first choice.
                if let Some(previous) = refusing_upstream.filter(|_| accepted_count == sent_count) {
                    self.upstreams.suspend_upstream(previous, "it refused a batch that another accepted");
                }
                refusing_upstream = (accepted_count == 0 && !is_excused).then_some(upstream);
                next_attempt = self.start_attempt(&mut order, &items, open_indexes);
                first_attempt_guard.take_if(|_| next_attempt.is_some());
                _ = end_sender.send(is_unanswered);
            }
            first_attempt_guard.map(DropGuard::disarm);
            // The answers to all refused transactions of the batch wait for this height.
            delivery.claimed_height = delivery.claimed_height.min(self.upstreams.get_highest_height());
            delivery
        }
    }

    fn start_attempt(
        &self,
        order: &mut impl Iterator<Item = usize>,
        items: &[Item],
        indexes: Vec<usize>,
    ) -> Option<(Attempt, oneshot::Sender<bool>)> {
        if indexes.is_empty() {
            return None;
        }
        let select_transactions =
            || indexes.iter().flat_map(|index| items[*index].iter_wire_items()).collect();
        let (upstream, receiver) = order.find_map(|upstream| {
            Some((upstream, self.upstreams.send_transactions(upstream, select_transactions())?))
        })?;
        Some(self.record_send(upstream, indexes, receiver))
    }

    /// Also returns the sender of the end of the attempt.
    fn record_send(
        &self,
        upstream: usize,
        indexes: Vec<usize>,
        receiver: oneshot::Receiver<Admission>,
    ) -> (Attempt, oneshot::Sender<bool>) {
        let (end_sender, end) = oneshot::channel();
        let predecessor = self.last_attempts.lock().insert(upstream, end).filter(AttemptEnd::is_empty);
        (
            Attempt {
                upstream,
                indexes,
                receiver,
                deadline: Instant::now() + ADMISSION_TIMEOUT,
                predecessor,
            },
            end_sender,
        )
    }

    /// Returns the indexes to send to the next upstream, and the number of accepted transactions.
    fn record_attempt(
        &self,
        upstream: usize,
        indexes: Vec<(usize, ClientId)>,
        admission: Option<Admission>,
        expected_refusals: &HashMap<usize, Refusal>,
        delivery: &mut Delivery,
    ) -> (Vec<usize>, usize) {
        let Some(admission) = admission else {
            self.upstreams.suspend_upstream(upstream, "it leaves a batch of transactions unanswered");
            // They may commit, so a client must not hear that they were refused.
            for (index, _) in &indexes {
                delivery.results[*index] = Ok((upstream, Inserted::New));
            }
            return (indexes.into_iter().map(|it| it.0).collect(), 0);
        };
        let (mut open_indexes, mut accepted_count) = (Vec::new(), 0);
        for ((index, client), verdict) in indexes.into_iter().zip(admission.results) {
            let result = &mut delivery.results[index];
            let refusal = match verdict {
                Ok(inserted) => {
                    (*result, accepted_count) = (Ok((upstream, inserted)), accepted_count + 1);
                    continue;
                }
                Err(refusal) => refusal,
            };
            let is_expected = expected_refusals.get(&index) == Some(&refusal);
            if !is_expected && (!is_overload(&refusal) || self.retry_budget.lock().take_retry(client)) {
                open_indexes.push(index);
            }
            // This node has verified the signature.
            let is_plausible = refusal != Refusal::InvalidSignature;
            if is_plausible && result.as_ref().is_err_and(|earlier| is_superseded(earlier, refusal)) {
                delivery.claimed_height = delivery.claimed_height.max(admission.height);
                *result = Err(refusal);
            }
        }
        (open_indexes, accepted_count)
    }

    /// `result` is that of a transaction of `client` after the last of its `retry_count` retries.
    fn record_retries(
        &self,
        client: ClientId,
        result: &Result<(usize, Inserted), Refusal>,
        retry_count: usize,
    ) {
        match result {
            Ok(_) => self.retry_budget.lock().record_acceptance(client, retry_count),
            Err(refusal) if is_overload(refusal) => self.retry_budget.lock().record_failure(client),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use jonquil_types::testing::sign_transaction;

    use super::*;
    use crate::forwarding::tests::build_forwarder;

    /// Returns the delivery after `results` of upstream 0, and the indexes for the next upstream.
    fn record_results(
        results: Vec<Result<Inserted, Refusal>>,
        held_indexes: &[usize],
    ) -> (Delivery, Vec<usize>) {
        let (indexes, expected_refusals) = (
            (0..results.len()).map(|index| (index, ClientId::default())).collect(),
            held_indexes.iter().map(|index| (*index, AdmissionError::InsufficientFee.into())).collect(),
        );
        let mut delivery =
            Delivery { claimed_height: Height(0), results: vec![Err(Refusal::NodeBehind); results.len()] };
        let (dispatcher, admission) =
            (build_forwarder().dispatcher, Admission { height: Height(1), results });
        let open_indexes =
            dispatcher.record_attempt(0, indexes, Some(admission), &expected_refusals, &mut delivery).0;
        (delivery, open_indexes)
    }

    #[tokio::test]
    async fn a_held_transaction_that_cannot_pay_goes_to_no_further_upstream() {
        let (unpaid, conflict) = (AdmissionError::InsufficientFee, AdmissionError::NonceConflict);
        let results = [unpaid, unpaid, conflict].map(|error| Err(error.into()));
        assert_eq!(record_results(results.into(), &[0, 2]).1, [1, 2]);
    }

    #[tokio::test]
    async fn an_upstream_without_the_predecessor_does_not_end_a_fee_hold() {
        let unpaid = Refusal::from(AdmissionError::InsufficientFee);
        let (mut delivery, indexes) = record_results(vec![Err(unpaid)], &[]);
        let results = vec![Err(AdmissionError::PredecessorMissing.into())];
        let admission = Some(Admission { height: Height(1), results });
        build_forwarder().dispatcher.record_attempt(
            0,
            vec![(indexes[0], ClientId::default())],
            admission,
            &HashMap::default(),
            &mut delivery,
        );
        assert_eq!(delivery.results, [Err(unpaid)]);
    }

    #[test]
    fn an_upstream_cannot_call_a_payment_a_skip_without_a_successor() {
        let payment = Item::from(sign_transaction(Default::default(), 0, 0, Default::default(), b"payload"));
        let results = vec![Err(AdmissionError::SkipWithoutSuccessor.into())];
        let admission = remove_skip_results([&payment].into_iter(), Admission { height: Height(1), results });
        assert_eq!(admission.results, [Err(Refusal::NodeBehind)]);
    }

    #[tokio::test]
    async fn a_delivery_keeps_whether_the_upstream_already_held_a_transaction() {
        let answers = [Inserted::New, Inserted::AlreadyPending];
        assert_eq!(
            record_results(answers.map(Ok).into(), &[]).0.results,
            answers.map(|inserted| Ok((0, inserted)))
        );
    }

    #[tokio::test]
    async fn the_open_attempts_on_a_silent_upstream_fail_over_together_and_in_order() {
        let (dispatcher, mut reply_senders) = (build_forwarder().dispatcher, Vec::new());
        let mut start_attempt = || {
            let (sender, receiver) = oneshot::channel();
            reply_senders.push(sender);
            let (attempt, end_sender) = dispatcher.record_send(0, vec![0], receiver);
            (Attempt { deadline: Instant::now() + Duration::from_secs(3600), ..attempt }, end_sender)
        };
        let ((_, first_end), (mut second, second_end)) = (start_attempt(), start_attempt());
        let mut admission = Box::pin(second.receive_admission(true));
        assert!((&mut admission).now_or_never().is_none());
        first_end.send(true).unwrap();
        assert!(matches!(admission.now_or_never(), Some(None)));
        second_end.send(true).unwrap();
        assert!(start_attempt().0.receive_admission(true).now_or_never().is_none());
    }

    #[tokio::test]
    async fn an_overload_supersedes_the_fee_refusal_of_a_lagging_upstream() {
        let mut delivery = record_results(vec![Err(AdmissionError::InsufficientFee.into())], &[]).0;
        let admission = Some(Admission { height: Height(9), results: vec![Err(Refusal::Overloaded)] });
        build_forwarder().dispatcher.record_attempt(
            1,
            vec![(0, ClientId::default())],
            admission,
            &HashMap::default(),
            &mut delivery,
        );
        assert_eq!(delivery.results, [Err(Refusal::Overloaded)]);
    }

    #[tokio::test]
    async fn a_silent_upstream_hides_the_refusal_of_the_next() {
        let (dispatcher, refusal) = (build_forwarder().dispatcher, AdmissionError::InsufficientFee.into());
        let mut delivery = Delivery { results: vec![Ok((0, Inserted::New)); 2], ..Delivery::default() };
        let admission = Admission { height: Height(1), results: vec![Err(refusal), Ok(Inserted::New)] };
        dispatcher.record_attempt(
            1,
            vec![(0, ClientId::default()), (1, ClientId::default())],
            Some(admission),
            &HashMap::default(),
            &mut delivery,
        );
        assert_eq!(delivery.results, [Ok((0, Inserted::New)), Ok((1, Inserted::New))]);
    }

    #[tokio::test]
    async fn a_used_nonce_supersedes_the_final_refusal_of_a_lagging_upstream() {
        let earlier = vec![Err(AdmissionError::InsufficientFee.into()), Err(Refusal::Overloaded)];
        let (mut delivery, used) = (record_results(earlier, &[]).0, Err(AdmissionError::NonceUsed.into()));
        let admission = Some(Admission { height: Height(9), results: vec![used; 2] });
        build_forwarder().dispatcher.record_attempt(
            1,
            vec![(0, ClientId::default()), (1, ClientId::default())],
            admission,
            &HashMap::default(),
            &mut delivery,
        );
        assert_eq!(delivery.results, [Err(AdmissionError::NonceUsed.into()), Err(Refusal::Overloaded)]);
        assert_eq!(delivery.claimed_height, Height(9));
    }
}
