//! The transactions that are submitted through this node, from `sendTransactions` to their confirmations.

mod batch_encoder;
mod certificates;
mod confirmations;
mod decoding;
mod fee_hold;
mod large_receipts;
mod rate_gaps;
mod refusals;
mod refused;
mod status;
mod tracker;
mod verdict;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::limits::MAX_SUBMISSION_COUNT;
use jonquil_api::{
    Base64, ErrorKind, RpcError, SendTransactionParameters, SendTransactionsParameters, SubmissionResult,
    TransactionResult, TransactionStatus,
};
use jonquil_state::Application;
use jonquil_submission::AdmissionError;
use jonquil_submission::Inserted;
use jonquil_types::{Height, NodePhase, Transaction, TransactionId};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::certificates::CertificateSender;
pub use self::certificates::ExecutionNumber;
use self::decoding::DecodingSlots;
use self::fee_hold::{FeeHold, HoldCapacity, build_hold_error, hold_dependents};
use self::large_receipts::ItemStatus;
pub use self::rate_gaps::RateGaps;
use self::refusals::PossibleResend;
pub use self::refusals::RefusalMeaning;
use self::tracker::{Registration, Subscriber, Tracker};
use self::waiting::CommitSignals;
use crate::blocks::BlockStore;
use crate::connection::Connection;
use crate::index::WindowSearch;
use crate::limits::MAX_REPEATED_SEARCHES;
use crate::memory::Json;
use crate::tip::ChainTip;
use crate::{Admission, Backend, CallArrival, Refusal, SubmissionSource};

type ItemResult = Result<ItemStatus, RpcError>;

/// The memory of one transaction of an open call beside its bytes: its result, an error message and its candidate.
const ITEM_OVERHEAD_BYTES: usize = size_of::<Option<ItemResult>>() + 256;
/// The clients start a window this long before they sign.
const TYPICAL_WINDOW_AGE: Duration = Duration::from_secs(5);

pub struct Submissions {
    backend: Arc<dyn Backend>,
    tip: Arc<ChainTip>,
    blocks: Arc<BlockStore>,
    tracker: Tracker,
    decoding_slots: DecodingSlots,
    pub commit_signals: CommitSignals,
    /// Ends each `sendTransactionAndWait`, shortly before a shutdown would close its connection.
    pub wait_end: CancellationToken,
    pub certificates: CertificateSender,
    hold_capacity: HoldCapacity,
    /// The calls of one barrier resume together, so their searches wait here and not in the queue of disk reads.
    repeated_searches: Semaphore,
}

/// A well-formed transaction of a call.
struct Candidate<'a> {
    /// Index of the transaction in the call.
    index: usize,
    transaction: Transaction,

    registration: Registration<'a>,
    /// The highest height at which an acceptance shows that no block has the transaction.
    max_pending_height: Height,
    /// The refusal after which it is submitted again.
    hold_cause: Option<AdmissionError>,
}

fn decode_transaction(encoded: &Base64) -> Result<Transaction, RpcError> {
    let decode = || -> Result<_, Box<dyn std::error::Error>> {
        let mut transaction = Transaction::from_bytes(&encoded.decode_bytes()?)?;
        jonquil_exchange::check_transaction(&transaction)?;
        transaction.store_profile(jonquil_exchange::Exchange::profile_payload);
        Ok(transaction)
    };
    decode().map_err(|error| ErrorKind::InvalidTransaction.with_message(error))
}

/// Returns the transaction if `decode_transaction` refuses only its new order ID. It may be in a block nevertheless, such as
/// one from before rules version 7.
fn decode_renaming(encoded: &Base64) -> Option<Transaction> {
    let transaction = Transaction::from_bytes(&encoded.decode_bytes().ok()?).ok()?;
    let result = jonquil_exchange::check_transaction(&transaction);
    matches!(result, Err(jonquil_exchange::PayloadError::OrderIdChanged { .. })).then_some(transaction)
}

fn build_refusal_reply(transaction_count: usize, refusal: Refusal) -> oneshot::Receiver<Admission> {
    let (reply, receiver) = oneshot::channel();
    _ = reply.send(Admission::refuse_all(transaction_count, refusal));
    receiver
}

impl Submissions {
    pub fn new(backend: Arc<dyn Backend>, tip: Arc<ChainTip>, blocks: Arc<BlockStore>) -> Self {
        Self {
            backend,
            certificates: CertificateSender::new(tip.clone()),
            tip,
            blocks,
            tracker: Tracker::default(),
            decoding_slots: DecodingSlots::new(),
            commit_signals: CommitSignals::default(),
            wait_end: CancellationToken::new(),
            hold_capacity: HoldCapacity::default(),
            repeated_searches: Semaphore::new(MAX_REPEATED_SEARCHES),
        }
    }

    pub async fn send_transaction(
        &self,
        parameters: SendTransactionParameters,
        connection: Arc<Connection>,
    ) -> Result<Json, RpcError> {
        let status =
            self.admit_transactions(&[parameters.transaction], None, None, &connection).await.remove(0)?;
        self.encode_result(status.is_deferred(), &connection, |loader| loader.complete_result(status)).await
    }

    pub async fn send_transactions(
        &self,
        SendTransactionsParameters { transactions, sequence }: SendTransactionsParameters,
        connection: Arc<Connection>,
    ) -> Result<Json, RpcError> {
        if transactions.len() > MAX_SUBMISSION_COUNT {
            let message =
                format!("{} transactions exceed the limit of {MAX_SUBMISSION_COUNT}", transactions.len());
            drop(transactions);
            connection.skip_sequence(sequence).await;
            return Err(ErrorKind::InvalidParams.with_message(message));
        }
        let results = self.admit_transactions(&transactions, sequence, None, &connection).await;
        let is_deferred = results.iter().flatten().any(ItemStatus::is_deferred);
        self.encode_result(is_deferred, &connection, |loader| {
            let results = results.into_iter().map(|result| loader.complete_result(result?));
            Ok(Vec::from_iter(
                results.map(|it| it.map_or_else(SubmissionResult::Error, SubmissionResult::Result)),
            ))
        })
        .await
    }

    /// Returns one result for each of `encoded`. A hold for the fee ends at `deadline`.
    async fn admit_transactions(
        &self,
        encoded: &[Base64],

        sequence: Option<u64>,
        deadline: Option<Instant>,
        connection: &Arc<Connection>,
    ) -> Vec<ItemResult> {
        let received_at = Instant::now();
        let mut charge = connection.memory.create_charge();
        charge.add_bytes(encoded.len() * ITEM_OVERHEAD_BYTES);
        let subscriber = connection.has_confirmation_subscription().then(|| Subscriber::new(connection));
        let mut results: Vec<Option<ItemResult>> = vec![None; encoded.len()];
        // A later call must not use up the rate limit, because its transactions would lack their predecessors.
        let mut charge_rate =
            || connection.rate_gaps.lock().charge_call(encoded, connection.get_quota(), &mut results);
        match sequence {
            Some(sequence) => connection.start_sequence(sequence, charge_rate).await,
            None => charge_rate(),
        }
        if subscriber.is_some() {
            let refused = encoded.iter().zip(&results).filter(|it| it.1.is_some());
            for transaction in refused.flat_map(|it| decode_transaction(it.0)) {
                self.tracker.register_refused(&transaction, connection);
            }
        }
        let charged_count = results.iter().filter(|result| result.is_none()).count();
        let slot = match sequence {
            Some(_) => self.decoding_slots.acquire_slot(charged_count, connection).await,
            None => None,
        };
        let (mut indexes, mut transactions) =
            (Vec::with_capacity(encoded.len()), Vec::with_capacity(encoded.len()));
        let mut renamings = Vec::new();
        for (index, item) in encoded.iter().enumerate() {
            if results[index].is_some() {
                continue;
            }
            match decode_transaction(item) {
                Ok(transaction) => {
                    indexes.push(index);
                    transactions.push(transaction);
                }
                Err(error) => {
                    results[index] = Some(Err(error));
                    renamings.extend(decode_renaming(item).map(|it| PossibleResend::from_invalid(index, it)));
                }
            }
        }
        let registrations =
            self.tracker.register_transactions(&transactions, connection.get_quota().id, subscriber.as_ref());
        let (mut candidates, mut resends) = (Vec::with_capacity(transactions.len()), Vec::new());
        for ((index, transaction), registration) in indexes.into_iter().zip(transactions).zip(registrations) {
            match self.create_candidate(index, transaction, registration) {
                Ok(candidate) => candidates.push(candidate),
                Err(resend) => {
                    let build_index_error = || match resend.refusal {
                        Refusal::NodeBehind => ErrorKind::NodeBehind
                            .with_message("this node has not indexed the window of the transaction"),
                        refusal => refusal.to_error(),
                    };
                    results[index] =
                        Some(Err(self.get_phase_refusal().map_or_else(build_index_error, Refusal::to_error)));
                    resends.push(resend);
                }
            }
        }
        drop(slot);
        self.decide_candidates(candidates, sequence, received_at, deadline, connection, &mut results).await;
        if subscriber.is_none() {
            self.resolve_missing_predecessors(encoded, &mut results, connection.get_options().has_outcomes)
                .await;
        }
        self.resolve_after_barrier(renamings, &mut results, connection.get_options().has_outcomes).await;
        if !resends.is_empty() {
            self.resolve_resends(Height(0), resends, &mut results, connection.get_options().has_outcomes)
                .await;
        }
        results
            .into_iter()
            .map(|result| result.expect("an admission has one result for each transaction"))
            .collect()
    }

    /// A follower searches its own blocks first, because its upstream may accept a committed transaction.
    /// After the forwarding it could neither refuse that transaction nor call it pending.
    fn create_candidate<'a>(
        &self,
        index: usize,
        transaction: Transaction,
        registration: Registration<'a>,
    ) -> Result<Candidate<'a>, PossibleResend> {
        let search_window =
            || self.blocks.search_window(&transaction.get_id(), transaction.get_window().valid_from);
        let max_pending_height = match self.backend.is_forwarding().then(search_window) {
            // The engine may accept the transaction long before it answers the whole call.
            None => self.tip.get_dispatched_height(),
            Some(WindowSearch::Absent(height)) => height,
            Some(WindowSearch::Ended) => {
                let refusal = self.get_phase_refusal().unwrap_or(AdmissionError::Expired.into());
                return Err(PossibleResend { index, transaction, refusal, is_indexed: false });
            }
            Some(search) => {
                let refusal = self.get_phase_refusal().unwrap_or(Refusal::NodeBehind);
                let is_indexed = matches!(search, WindowSearch::Found);
                return Err(PossibleResend { index, transaction, refusal, is_indexed });
            }
        };
        Ok(Candidate { index, transaction, registration, max_pending_height, hold_cause: None })
    }

    /// Whether a follower refuses every new transaction, because its index lacks the recent blocks.
    pub fn lacks_recent_index(&self) -> bool {
        let valid_from = self.tip.read_state_tip().time - TYPICAL_WINDOW_AGE;
        self.backend.is_forwarding()
            && matches!(
                self.blocks.search_window(&TransactionId([0; 32]), valid_from),
                WindowSearch::Incomplete
            )
    }

    fn get_phase_refusal(&self) -> Option<Refusal> {
        match self.backend.get_phase() {
            NodePhase::Active => None,
            NodePhase::Syncing => Some(Refusal::NodeBehind),
            NodePhase::Halted => Some(Refusal::ChainHalted),
            NodePhase::Stalled | NodePhase::Recovering => Some(Refusal::ChainStalled),
        }
    }

    /// Sets the result of each of `candidates`.
    async fn decide_candidates(
        &self,
        mut candidates: Vec<Candidate<'_>>,
        sequence: Option<u64>,
        received_at: Instant,
        deadline: Option<Instant>,
        connection: &Connection,
        results: &mut [Option<ItemResult>],
    ) {
        if let Some(sequence) = sequence {
            connection.wait_for_sequence(sequence).await;
        }
        let mut hold = FeeHold::new(self, deadline);
        let build_arrival = |time: Instant| CallArrival {
            client: connection.get_quota().identify_submitter(connection.id),
            received_at: Some(time.into_std()),
            ..CallArrival::default()
        };
        let mut reply = self.request_admission(&candidates, hold.get_source(), build_arrival(received_at));
        if let Some(sequence) = sequence {
            connection.complete_sequence(sequence);
        }
        let has_outcomes = connection.get_options().has_outcomes;
        loop {
            let Ok(admission) = reply.await else {
                // The transactions may execute, and a client takes any error for a refusal.
                return connection.abort_calls().await;
            };
            self.record_admission(admission, &hold, &mut candidates, results, has_outcomes).await;
            candidates.retain(|item| item.hold_cause.is_some());
            if candidates.is_empty() {
                return;
            }
            reply = match hold.wait_for_retry(&candidates).await {
                Ok(true) => build_refusal_reply(candidates.len(), AdmissionError::InsufficientFee.into()),
                Ok(false) => {
                    self.request_admission(&candidates, hold.get_source(), build_arrival(Instant::now()))
                }
                Err(error) => {
                    for item in candidates {
                        results[item.index] =
                            item.hold_cause.map(|cause| Err(build_hold_error(cause, &error)));
                    }
                    return;
                }
            };
        }
    }

    /// The receiver fails if the reply of the backend is lost.
    fn request_admission(
        &self,
        candidates: &[Candidate<'_>],
        source: SubmissionSource,
        arrival: CallArrival,
    ) -> oneshot::Receiver<Admission> {
        let refusal = self.get_phase_refusal();
        if refusal.is_some() || candidates.is_empty() {
            return build_refusal_reply(candidates.len(), refusal.unwrap_or(Refusal::ChainStalled));
        }
        let (reply, receiver) = oneshot::channel();
        let transactions = candidates.iter().map(|item| item.transaction.clone()).collect();

        self.backend.submit_with_source(source, arrival, transactions, reply);
        receiver
    }

    /// Sets the result and the `hold_cause` of each of `candidates`. One is held while its refusal for the fee is not
    /// final, or if it is uncommitted and refused for its nonce before a read barrier or on the claim of an upstream.
    async fn record_admission(
        &self,
        Admission { height, results: decisions }: Admission,
        hold: &FeeHold<'_>,
        candidates: &mut [Candidate<'_>],
        results: &mut [Option<ItemResult>],
        has_outcomes: bool,
    ) {
        use AdmissionError::{InsufficientFee, NonceConflict, NonceUnverified, NonceUsed};
        let unpaid = (candidates.iter().zip(&decisions)).filter(|(item, decision)| {
            **decision == Err(InsufficientFee.into()) && !item.transaction.is_skip()
        });
        let unpaid = unpaid.map(|(item, _)| item.transaction.clone()).collect();
        let mut final_flags = hold.check_refusals(unpaid).await.into_iter();
        let (barrier_height, mut possible_resends) = (hold.get_barrier_height(), Vec::new());
        for (candidate, &decision) in candidates.iter_mut().zip(&decisions) {
            let Candidate { index, ref transaction, max_pending_height, .. } = *candidate;
            let build_pending = |inserted| TransactionResult {
                id: transaction.get_id(),
                status: TransactionStatus::Pending,
                height: height.min(max_pending_height),
                confirmation: None,
                was_pending: inserted == Inserted::AlreadyPending,
            };
            results[index] =
                Some(decision.map(build_pending).map(ItemStatus::Complete).map_err(Refusal::to_error));
            candidate.registration.record_decision(decision.is_ok());
            candidate.hold_cause = match decision {
                Err(Refusal::Refused(cause)) if !transaction.is_skip() => match cause {
                    InsufficientFee => final_flags.next() == Some(false),
                    NonceUsed | NonceConflict => barrier_height.is_none(),
                    _ => cause == NonceUnverified,
                }
                .then_some(cause),
                _ => None,
            };
            if let Err(refusal) = decision
                && candidate.hold_cause != Some(InsufficientFee)
                && (refusal.may_hide_commit() || self.needs_search(refusal))
            {
                let transaction = transaction.clone();
                possible_resends.push(PossibleResend { index, transaction, refusal, is_indexed: false });
            }
        }
        if !possible_resends.is_empty() {
            let height = height.max(barrier_height.unwrap_or_default());
            let absent_indexes = self.resolve_resends(height, possible_resends, results, has_outcomes).await;
            for Candidate { index, hold_cause, .. } in candidates.iter_mut() {
                hold_cause.take_if(|cause| *cause != InsufficientFee && !absent_indexes.contains(index));
            }
        }
        hold_dependents(candidates, &decisions);
    }
}
