//! The transactions that are submitted through this node, from `sendTransactions` to their confirmations.

mod certificates;
mod confirmations;
mod fee_hold;
mod signer_order;
mod status;
mod tracker;
mod verdict;
mod waiting;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use jonquil_api::limits::MAX_SUBMISSION_COUNT;
use jonquil_api::{
    Base64, ErrorKind, RpcError, SendTransactionParameters, SendTransactionsParameters, SubmissionResult,
    TransactionResult, TransactionStatus,
};
use jonquil_mempool::AdmissionError;
use jonquil_mempool::Inserted;
use jonquil_types::{Height, NodePhase, PredecessorId, Transaction, TransactionId};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use self::certificates::CertificateSender;
pub use self::certificates::ExecutionNumber;
use self::fee_hold::{FeeHold, HoldCapacity, build_hold_error};
pub use self::signer_order::SignerOrder;
use self::tracker::{Registration, Subscriber, Tracker};
use self::verdict::{Subject, Verdict};
use self::waiting::CommitSignals;
use crate::blocks::{BlockStore, Inclusion};
use crate::connection::Connection;
use crate::index::WindowSearch;
use crate::limits::{MAX_RECEIPT_BYTES_PER_CALL, MAX_REPEATED_SEARCHES};
use crate::outbox::Priority;
use crate::tip::ChainTip;
use crate::{Admission, Backend, CallArrival, Refusal, SubmissionSource};

type ItemResult = Result<TransactionResult, RpcError>;

/// The memory of one transaction of an open call beside its bytes: its result, an error message and its candidate.
const ITEM_OVERHEAD_BYTES: usize = size_of::<Option<ItemResult>>() + 256;
/// The clients start a window this long before they sign.
const TYPICAL_WINDOW_AGE: Duration = Duration::from_secs(5);

pub struct Submissions {
    backend: Arc<dyn Backend>,
    tip: Arc<ChainTip>,
    blocks: Arc<BlockStore>,
    tracker: Tracker,
    pub commit_signals: CommitSignals,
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
    /// The signer's transaction that must execute first.
    predecessor: Option<PredecessorId>,
    registration: Registration<'a>,
    /// The highest height at which an acceptance shows that no block has the transaction.
    max_pending_height: Height,
    /// The refusal for which it is held. One that only waits behind another counts as held for the fee.
    hold_cause: AdmissionError,
    /// Whether a later transaction of its signer has been accepted during its hold.
    is_overtaken: bool,
}

/// A refused transaction that may already be committed.
struct PossibleResend {
    /// Index of the transaction in the call.
    index: usize,
    transaction: Transaction,
    refusal: Refusal,
    /// Whether the index of a follower has an entry for it, which may be outdated.
    is_indexed: bool,
}

/// What a refusal means to a client.
pub trait RefusalMeaning {
    fn to_error(self) -> RpcError;
    /// Whether an active node gives this refusal to a transaction that is already committed.
    fn matches_resend(self) -> bool;
    /// Whether a transaction that is already committed can get this refusal.
    fn may_hide_commit(self) -> bool;
}

impl RefusalMeaning for Refusal {
    fn to_error(self) -> RpcError {
        use AdmissionError::*;
        let kind = match self {
            Self::InvalidSignature => ErrorKind::InvalidTransaction,
            Self::Overloaded => ErrorKind::RateLimited,
            Refusal::ChainStalled | Refusal::ChainHalted => ErrorKind::ChainStalled,
            Refusal::NodeBehind => ErrorKind::NodeBehind,
            Refusal::Refused(error) => match error {
                Expired | NotYetValid | NonceUsed | NonceConflict | InsufficientFee => {
                    ErrorKind::InvalidTransaction
                }
                MempoolFull => ErrorKind::MempoolFull,
                AccountLimit => ErrorKind::RateLimited,
                PredecessorMissing => ErrorKind::PredecessorMissing,
                NonceUnverified => ErrorKind::NodeBehind,
            },
        };
        kind.with_message(self)
    }

    fn matches_resend(self) -> bool {
        use AdmissionError::{Expired, NonceUnverified, NonceUsed};
        matches!(self, Self::Refused(NonceUsed | NonceUnverified | Expired))
    }

    fn may_hide_commit(self) -> bool {
        self.matches_resend()
            || matches!(self, Refusal::ChainStalled | Refusal::ChainHalted | Refusal::NodeBehind)
    }
}

fn check_counts(transaction_count: usize, predecessor_count: usize) -> Result<(), String> {
    if transaction_count > MAX_SUBMISSION_COUNT {
        Err(format!("{transaction_count} transactions exceed the limit of {MAX_SUBMISSION_COUNT}"))
    } else if ![0, transaction_count].contains(&predecessor_count) {
        Err(format!("predecessors has {predecessor_count} items, expected {transaction_count}"))
    } else {
        Ok(())
    }
}

fn decode_transaction(encoded: &Base64) -> Result<Transaction, RpcError> {
    let decode = || -> Result<_, Box<dyn std::error::Error>> {
        let transaction = Transaction::from_bytes(&encoded.decode_bytes()?)?;
        jonquil_exchange::check_payload(transaction.get_payload())?;
        Ok(transaction)
    };
    decode().map_err(|error| ErrorKind::InvalidTransaction.with_message(error))
}

/// Returns the `confirmed` result for `inclusion`, with the certified header if `needs_header`.
fn build_confirmed_result(
    (block, index): &Inclusion,
    height: Height,
    needs_header: bool,
    has_outcomes: bool,
) -> TransactionResult {
    let mut confirmation = block.build_confirmations(&[*index], has_outcomes);
    confirmation.certified_header.take_if(|_| !needs_header);
    TransactionResult {
        id: block.ids[*index],
        status: TransactionStatus::Confirmed,
        height: height.max(confirmation.height),
        confirmation: Some(confirmation),
        was_pending: false,
    }
}

fn build_refusal_reply(transaction_count: usize, refusal: Refusal) -> oneshot::Receiver<Admission> {
    let (reply, receiver) = oneshot::channel();
    _ = reply.send(Admission::refuse_all(transaction_count, refusal));
    receiver
}

/// A client would take `RateLimited` for an overload of the node, and hold back its other signers.
fn build_overtaken_error(hold_cause: AdmissionError) -> RpcError {
    let error =
        ErrorKind::PredecessorMissing.with_message("a later transaction of its signer has been accepted");
    build_hold_error(hold_cause, &error)
}

/// Removes each candidate whose refusal for the fee is not final, and its result in `admission`.
async fn extract_held<'a>(
    hold: &FeeHold<'_>,
    candidates: &mut Vec<Candidate<'a>>,
    admission: &mut Admission,
) -> Vec<Candidate<'a>> {
    let unpaid_result = Err(AdmissionError::InsufficientFee.into());
    let unpaid = candidates.iter().zip(&admission.results).filter(|(_, result)| **result == unpaid_result);
    let transactions = unpaid.map(|(item, _)| item.transaction.clone()).collect();
    let mut final_flags = hold.check_refusals(transactions).await.into_iter();
    let is_held = |result| result == unpaid_result && final_flags.next() == Some(false);
    let held_flags = Vec::from_iter(admission.results.iter().copied().map(is_held));
    let (mut result_flags, mut candidate_flags) = (held_flags.iter(), held_flags.iter());
    admission.results.retain(|_| result_flags.next() == Some(&false));
    candidates.extract_if(.., |_| candidate_flags.next() == Some(&true)).collect()
}

impl Submissions {
    pub fn new(backend: Arc<dyn Backend>, tip: Arc<ChainTip>, blocks: Arc<BlockStore>) -> Self {
        Self {
            backend,
            certificates: CertificateSender::new(tip.clone()),
            tip,
            blocks,
            tracker: Tracker::default(),
            commit_signals: CommitSignals::default(),
            hold_capacity: HoldCapacity::default(),
            repeated_searches: Semaphore::new(MAX_REPEATED_SEARCHES),
        }
    }

    pub async fn send_transaction(
        &self,
        parameters: SendTransactionParameters,
        connection: Arc<Connection>,
    ) -> ItemResult {
        self.admit_transactions(&[parameters.transaction], &[], None, None, &connection).await.remove(0)
    }

    pub async fn send_transactions(
        &self,
        SendTransactionsParameters { transactions, sequence, predecessors }: SendTransactionsParameters,
        connection: Arc<Connection>,
    ) -> Result<Vec<SubmissionResult>, RpcError> {
        if let Err(message) = check_counts(transactions.len(), predecessors.len()) {
            drop((transactions, predecessors));
            connection.skip_sequence(sequence).await;
            return Err(ErrorKind::InvalidParams.with_message(message));
        }
        let results = self
            .admit_transactions(&transactions, &predecessors, sequence, None, &connection)
            .await
            .into_iter();
        Ok(results
            .map(|result| result.map_or_else(SubmissionResult::Error, SubmissionResult::Result))
            .collect())
    }

    /// Returns one result for each of `encoded`. A hold for the fee ends at `deadline`.
    async fn admit_transactions(
        &self,
        encoded: &[Base64],
        predecessors: &[Option<PredecessorId>],
        sequence: Option<u64>,
        deadline: Option<Instant>,
        connection: &Arc<Connection>,
    ) -> Vec<ItemResult> {
        let received_at = Instant::now();
        let mut charge = connection.memory.create_charge();
        charge.add_bytes(encoded.len() * ITEM_OVERHEAD_BYTES);
        let subscriber = connection.has_confirmation_subscription().then(|| Subscriber::new(connection));
        let mut results: Vec<Option<ItemResult>> = vec![None; encoded.len()];
        let encoded = match connection.get_quota().charge_transactions(encoded.len()) {
            Ok(()) => encoded,
            Err((admitted_count, error)) => {
                results[admitted_count..].fill(Some(Err(error)));
                &encoded[..admitted_count]
            }
        };
        let (mut candidates, mut resends) = (Vec::new(), Vec::new());
        for (index, item) in encoded.iter().enumerate() {
            let Ok(transaction) = decode_transaction(item).map_err(|error| results[index] = Some(Err(error)))
            else {
                continue;
            };
            match self.create_candidate(index, transaction, connection, subscriber.as_ref()) {
                Ok(candidate) => candidates
                    .push(Candidate { predecessor: predecessors.get(index).copied().flatten(), ..candidate }),
                Err(resend) => {
                    let build_index_error = || {
                        ErrorKind::NodeBehind
                            .with_message("this node has not indexed the window of the transaction")
                    };
                    results[index] =
                        Some(Err(self.get_phase_refusal().map_or_else(build_index_error, Refusal::to_error)));
                    resends.push(resend);
                }
            }
        }
        self.decide_candidates(candidates, sequence, received_at, deadline, connection, &mut results).await;
        if !resends.is_empty() {
            self.resolve_resends(Height(0), resends, &mut results, connection.get_options().has_outcomes)
                .await;
        }
        if predecessors.is_empty() && !connection.get_options().has_predecessor_errors {
            // An earlier library fails to decode a whole response that has an unknown error.
            let errors = results.iter_mut().flatten().filter_map(|result| result.as_mut().err());
            errors
                .filter(|error| error.kind == ErrorKind::PredecessorMissing)
                .for_each(|error| error.kind = ErrorKind::RateLimited);
        }
        results
            .into_iter()
            .map(|result| result.expect("an admission has one result for each transaction"))
            .collect()
    }

    /// A follower searches its own blocks first, because its upstream may accept a committed transaction.
    /// After the forwarding it could neither refuse that transaction nor call it pending.
    fn create_candidate(
        &self,
        index: usize,
        transaction: Transaction,
        connection: &Connection,
        subscriber: Option<&Subscriber>,
    ) -> Result<Candidate<'_>, PossibleResend> {
        let registration =
            self.tracker.register_transaction(&transaction, connection.get_quota().id, subscriber);
        let search_window =
            || self.blocks.search_window(&transaction.get_id(), transaction.get_window().valid_from);
        let max_pending_height = match self.backend.is_forwarding().then(search_window) {
            // The engine may accept the transaction long before it answers the whole call.
            None => self.tip.get_dispatched_height(),
            Some(WindowSearch::Absent(height)) => height,
            Some(search) => {
                let refusal = self.get_phase_refusal().unwrap_or(Refusal::NodeBehind);
                let is_indexed = matches!(search, WindowSearch::Found);
                return Err(PossibleResend { index, transaction, refusal, is_indexed });
            }
        };
        Ok(Candidate {
            index,
            transaction,
            predecessor: None,
            registration,
            max_pending_height,
            hold_cause: AdmissionError::InsufficientFee,
            is_overtaken: false,
        })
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
        let (mut hold, mut call) = (FeeHold::new(self, deadline), connection.signer_order.begin_call());
        let mut held: Vec<_> =
            candidates.extract_if(.., |item| !call.submit_or_hold(item.transaction.get_signer())).collect();
        let build_arrival = |time: Instant| CallArrival {
            connection_id: connection.id,
            received_at: Some(time.into_std()),
            predecessors: Vec::new(),
        };
        let mut reply = self.request_admission(&candidates, hold.get_source(), build_arrival(received_at));
        if let Some(sequence) = sequence {
            connection.complete_sequence(sequence);
        }
        let mut is_exclusive = false;
        loop {
            let Ok(mut admission) = reply.await else {
                // The transactions may execute, and a client takes any error for a refusal.
                return connection.abort_calls().await;
            };
            if is_exclusive {
                let pairs = candidates.iter().zip(&admission.results);
                let unpaid = pairs.filter(|it| *it.1 == Err(AdmissionError::InsufficientFee.into()));
                call.end_exclusive_submission(unpaid.map(|(item, _)| item.transaction.get_signer()));
            }
            let mut refused = extract_held(&hold, &mut candidates, &mut admission).await;
            refused.iter().for_each(|item| call.hold_signer(item.transaction.get_signer()));
            let accepted = candidates.iter().zip(&admission.results).filter(|it| *it.1 == Ok(Inserted::New));
            let accepted =
                Vec::from_iter(accepted.map(|(item, _)| (item.transaction.get_signer(), item.index)));
            let has_outcomes = connection.get_options().has_outcomes;
            let contested = self
                .record_admission(admission, hold.get_barrier_height(), candidates, results, has_outcomes)
                .await;
            contested.iter().for_each(|item| call.hold_signer(item.transaction.get_signer()));
            call.end_submission(accepted.into_iter());
            refused.extend(contested);
            let sizes: Vec<_> = refused.iter().map(|item| item.transaction.get_size()).collect();
            held.extend(refused);
            held.sort_by_key(|item| item.index);
            if held.is_empty() {
                return;
            }
            let is_unpayable = match hold.wait_for_retry(&sizes, &held, &call).await {
                Ok(is_unpayable) => is_unpayable,
                Err(error) => {
                    let build_result =
                        |item: &Candidate| Some(Err(build_hold_error(item.hold_cause, &error)));
                    return held.iter().for_each(|item| results[item.index] = build_result(item));
                }
            };
            held.retain_mut(|item| {
                if !call.is_overtaken(item.transaction.get_signer(), item.index) {
                    return true;
                }
                results[item.index] = Some(Err(build_overtaken_error(item.hold_cause)));
                // As its own predecessor it cannot be accepted, but a refusal for its nonce is still repeated.
                item.predecessor = Some(PredecessorId::from_nonce(item.transaction.get_nonce()));
                item.is_overtaken = item.hold_cause != AdmissionError::InsufficientFee;
                item.is_overtaken
            });
            candidates = std::mem::take(&mut held);
            candidates.iter().for_each(|item| _ = call.submit_or_hold(item.transaction.get_signer()));
            // While a follower asks its further upstreams, no later transaction of the signer may reach the first.
            // One such round serves all open calls of the signer, or else their waits would add up.
            is_exclusive =
                !is_unpayable && hold.get_source() == SubmissionSource::Client && !call.is_covered();
            let source =
                if is_exclusive { SubmissionSource::Client } else { SubmissionSource::HoldingClient };
            reply = if is_unpayable {
                build_refusal_reply(candidates.len(), AdmissionError::InsufficientFee.into())
            } else {
                self.request_admission(&candidates, source, build_arrival(Instant::now()))
            };
            if !is_exclusive {
                call.release_signers();
            }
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
        let predecessors = candidates.iter().map(|item| item.predecessor).collect();
        self.backend.submit_with_source(source, CallArrival { predecessors, ..arrival }, transactions, reply);
        receiver
    }

    /// Sets the result of each of `candidates`. Returns those to hold: the uncommitted ones that are refused for their nonces,
    /// before a read barrier or on the word of an upstream.
    async fn record_admission<'a>(
        &self,
        Admission { height, results: decisions }: Admission,
        barrier_height: Option<Height>,
        candidates: Vec<Candidate<'a>>,
        results: &mut [Option<ItemResult>],
        has_outcomes: bool,
    ) -> Vec<Candidate<'a>> {
        use AdmissionError::{NonceConflict, NonceUnverified, NonceUsed, PredecessorMissing};
        let (mut possible_resends, mut contested) = (Vec::new(), Vec::new());
        for (candidate, decision) in candidates.into_iter().zip(decisions) {
            let Candidate { index, ref transaction, max_pending_height, .. } = candidate;
            let was_pending = decision == Ok(Inserted::AlreadyPending);
            let pending = TransactionResult {
                id: transaction.get_id(),
                status: TransactionStatus::Pending,
                height: height.min(max_pending_height),
                confirmation: None,
                was_pending,
            };
            results[index] = Some(match decision {
                Err(Refusal::Refused(PredecessorMissing)) if candidate.is_overtaken => {
                    Err(build_overtaken_error(candidate.hold_cause))
                }
                decision => decision.map(|_| pending).map_err(Refusal::to_error),
            });
            if let Err(refusal) = decision
                && (refusal.may_hide_commit() || self.needs_search(refusal))
            {
                let transaction = transaction.clone();
                possible_resends.push(PossibleResend { index, transaction, refusal, is_indexed: false });
            }
            match decision {
                Err(Refusal::Refused(hold_cause @ (NonceUsed | NonceConflict | NonceUnverified)))
                    if barrier_height.is_none() || hold_cause == NonceUnverified =>
                {
                    contested.push(Candidate { hold_cause, ..candidate })
                }
                _ => candidate.registration.record_decision(decision.is_ok()),
            }
        }
        if !possible_resends.is_empty() {
            let height = height.max(barrier_height.unwrap_or_default());
            let absent_indexes = self.resolve_resends(height, possible_resends, results, has_outcomes).await;
            let decided = contested.extract_if(.., |item| !absent_indexes.contains(&item.index));
            decided.for_each(|item| item.registration.record_decision(false));
        }
        contested
    }

    /// Whether `refusal` is final, and a node that lags can give it to a committed transaction. A validator refuses
    /// finally for the fee only after a read barrier, so it has then seen the nonce.
    fn needs_search(&self, refusal: Refusal) -> bool {
        refusal.matches_resend()
            || refusal == AdmissionError::NonceConflict.into()
            || refusal == AdmissionError::InsufficientFee.into() && self.backend.is_forwarding()
    }

    /// Replaces the refusal of each transaction that is already committed with its confirmation, and each final refusal
    /// that the blocks of this node do not prove with an error that allows a retry. The refusals are of `height`.
    /// Returns the indexes of the transactions that no block has.
    async fn resolve_resends(
        &self,
        height: Height,
        resends: Vec<PossibleResend>,
        results: &mut [Option<ItemResult>],
        has_outcomes: bool,
    ) -> HashSet<usize> {
        let needs_verdict = |resend: &PossibleResend| resend.is_indexed || self.needs_search(resend.refusal);
        let build_subject = |PossibleResend { transaction, refusal, .. }: &PossibleResend| {
            if refusal.matches_resend() {
                Subject::Unverified(transaction.clone())
            } else {
                Subject::Id { id: transaction.get_id(), valid_from: transaction.get_window().valid_from }
            }
        };
        let subjects: Vec<_> = resends.iter().map(build_subject).collect();
        let tip = if resends.iter().any(needs_verdict) {
            self.wait_for_search_tip(height).await
        } else {
            // No refusal is final, so the client should try another node without a delay.
            let tip = self.tip.read_state_tip();
            if tip.height == Height(0) || self.backend.get_phase() == NodePhase::Recovering {
                return HashSet::new();
            }
            Ok(tip)
        };
        let (height, verdicts) = match tip {
            Ok(tip) => (tip.height, self.decide_verdicts(&subjects, tip, Priority::High).await),
            Err(error) => (height, subjects.iter().map(|_| Err(error.clone())).collect()),
        };
        let absent =
            resends.iter().zip(&verdicts).filter(|(_, verdict)| matches!(verdict, Ok(Verdict::Absent)));
        let absent_indexes = absent.map(|(resend, _)| resend.index).collect();
        let (mut sent_heights, mut receipt_bytes) = (HashSet::new(), 0);
        for (resend, verdict) in resends.iter().zip(verdicts) {
            results[resend.index] = Some(match verdict {
                Ok(Verdict::Confirmed(_)) if receipt_bytes > MAX_RECEIPT_BYTES_PER_CALL => {
                    let message =
                        format!("the receipts of this call exceed {MAX_RECEIPT_BYTES_PER_CALL} bytes");
                    Err(RpcError::for_full_response(message))
                }
                Ok(Verdict::Confirmed(inclusion)) => {
                    receipt_bytes += inclusion.0.get_receipt(inclusion.1).len();
                    Ok(build_confirmed_result(
                        &inclusion,
                        height,
                        sent_heights.insert(inclusion.0.summary.height),
                        has_outcomes,
                    ))
                }
                Ok(Verdict::Absent) if resend.refusal == AdmissionError::Expired.into() => {
                    let message = format!("the window of the transaction has not ended at height {height}");
                    Err(ErrorKind::NodeBehind.with_message(message))
                }
                Err(error) if needs_verdict(resend) => Err(error),
                // Waiting for this node does not help.
                Err(error)
                    if error.kind == ErrorKind::InternalError && resend.refusal == Refusal::NodeBehind =>
                {
                    Err(error)
                }
                _ => continue,
            });
        }
        absent_indexes
    }
}
