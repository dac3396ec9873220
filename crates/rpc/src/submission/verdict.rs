//! Decides, for every method, whether a transaction is committed, expired or absent. A negative verdict needs a search
//! of every block that could include the transaction. Anything less is an error that names what is missing.

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{Height, Timestamp, Transaction, TransactionId, ValidityWindow, verify_transactions};

use super::{RefusalMeaning, Submissions};
use crate::Refusal;
use crate::blocks::Inclusion;
use crate::outbox::Priority;
use crate::tip::StateTip;

/// What is known of a transaction before the search.
pub enum Subject {
    /// No block before `valid_from` can include it.
    Id { id: TransactionId, valid_from: Timestamp },
    /// This node has accepted it, and so has verified its signature.
    Accepted { id: TransactionId, window: ValidityWindow },
    /// Its bytes, which may be damaged or signed for another chain.
    Unverified(Transaction),
}

pub enum Verdict<T> {
    /// With the value that the caller has built from its inclusion.
    Confirmed(T),
    /// It is authentic, its window has ended, and no block of that window includes it.
    Expired,
    /// No block up to the tip includes it. After `Submissions::decide_final_verdict`, neither does any block that was
    /// confirmed before the call, unless it is `Subject::Accepted`.
    Absent,
}

impl Subject {
    pub fn get_id(&self) -> TransactionId {
        match self {
            Self::Id { id, .. } | Self::Accepted { id, .. } => *id,
            Self::Unverified(transaction) => transaction.get_id(),
        }
    }

    fn get_bounds(&self) -> (Timestamp, Option<Timestamp>) {
        let window = match self {
            Self::Id { valid_from, .. } => return (*valid_from, None),
            Self::Accepted { window, .. } => *window,
            Self::Unverified(transaction) => transaction.get_window(),
        };
        (window.valid_from, Some(window.expires_at))
    }
}

impl Submissions {
    /// Returns the tip for [`Self::decide_verdicts`]. It is at least `min_height`, and every height that this node
    /// has shown.
    pub(super) async fn wait_for_search_tip(&self, min_height: Height) -> Result<StateTip, RpcError> {
        self.tip.wait_for_height(min_height).await?;
        let tip = self.tip.read_state_tip();
        self.tip.wait_for_dispatch(tip.height).await;
        Ok(tip)
    }

    /// As [`Self::decide_verdicts`], but searches again for an absent transaction after a read barrier. Also returns
    /// the last searched height.
    pub(super) async fn decide_final_verdict<T: Send + 'static>(
        &self,
        subject: Subject,
        tip: StateTip,
        convert_inclusion: impl Fn(Inclusion) -> T + Clone + Send + Sync + 'static,
    ) -> Result<(Height, Verdict<T>), RpcError> {
        let (is_accepted, subjects) = (matches!(subject, Subject::Accepted { .. }), [subject]);
        let search_blocks =
            |tip| self.decide_verdicts(&subjects, tip, Priority::Normal, convert_inclusion.clone());
        let verdict = search_blocks(tip).await.remove(0)?;
        if is_accepted || !matches!(verdict, Verdict::Absent) {
            return Ok((tip.height, verdict));
        }
        let current = self.wait_for_search_tip(self.tip.pass_read_barrier().await?).await?;
        let is_still_absent = |id| self.blocks.is_absent_from_recent(id, tip.height + 1..=current.height);
        if current.height == tip.height
            || matches!(&subjects, [Subject::Id { id, .. }] if is_still_absent(id))
        {
            return Ok((current.height, verdict));
        }
        let _permit = self.repeated_searches.acquire().await;
        Ok((current.height, search_blocks(current).await.remove(0)?))
    }

    /// Returns one result for each of `subjects`. `BlockStore::find_inclusions` describes `convert_inclusion`.
    pub(super) async fn decide_verdicts<T: Send + 'static>(
        &self,
        subjects: &[Subject],
        tip: StateTip,
        priority: Priority,
        convert_inclusion: impl FnMut(Inclusion) -> T + Send + 'static,
    ) -> Vec<Result<Verdict<T>, RpcError>> {
        let height = tip.height.min(self.tip.get_dispatched_height());
        let earliest_height = if height < tip.height {
            let message = format!("this node has processed height {height} of its {} blocks", tip.height);
            Err(ErrorKind::NodeBehind.with_message(message))
        } else {
            self.blocks.begin_lookup(height)
        };
        let get_search_key = |subject: &Subject| {
            let (valid_from, expires_at) = subject.get_bounds();
            (subject.get_id(), valid_from..=expires_at.unwrap_or(Timestamp(u64::MAX)))
        };
        let ids = subjects.iter().map(get_search_key).collect();
        let heights = earliest_height.clone().unwrap_or_default()..=height;
        let inclusions = self.blocks.find_inclusions(ids, heights, priority, convert_inclusion).await;
        let absent_subjects =
            subjects.iter().zip(&inclusions).filter(|(_, inclusion)| matches!(inclusion, Ok(None)));
        let valid_from =
            absent_subjects.map(|(subject, _)| subject.get_bounds().0).min().unwrap_or(Timestamp(u64::MAX));
        let history_start = self.blocks.read_history_start(earliest_height, valid_from, priority).await;
        let decide_verdict = |(subject, inclusion): (&Subject, Result<_, RpcError>)| {
            if let Some(inclusion) = inclusion? {
                return Ok(Verdict::Confirmed(inclusion));
            }
            let (valid_from, expires_at) = subject.get_bounds();
            history_start.clone()?.check_window(valid_from)?;
            match subject {
                _ if expires_at.is_some_and(|time| time <= tip.time) => Ok(Verdict::Expired),
                Subject::Accepted { .. } => self.tip.check_recency().map(|()| Verdict::Absent),
                _ => Ok(Verdict::Absent),
            }
        };
        let mut verdicts: Vec<_> = subjects.iter().zip(inclusions).map(decide_verdict).collect();
        self.reject_forgeries(subjects, &mut verdicts, priority).await;
        verdicts
    }

    /// Replaces the negative verdict on each transaction with an invalid signature. The original of damaged bytes, or
    /// of a transaction for another chain, may have executed.
    async fn reject_forgeries<T>(
        &self,
        subjects: &[Subject],
        verdicts: &mut [Result<Verdict<T>, RpcError>],
        priority: Priority,
    ) {
        let (transactions, verdicts): (Vec<_>, Vec<_>) = (subjects.iter().zip(verdicts))
            .filter_map(|(subject, verdict)| match (subject, &*verdict) {
                (Subject::Unverified(item), Ok(Verdict::Expired | Verdict::Absent)) => {
                    Some((item.clone(), verdict))
                }
                _ => None,
            })
            .unzip();
        if transactions.is_empty() {
            return;
        }
        let chain_id = self.backend.get_validator_history().get_latest().chain_id;
        // Off the runtime, because a call has up to 1,024 signatures and no credit of the engine covers them.
        let verification = self
            .blocks
            .read_with_priority(priority, move |_| Ok(verify_transactions(chain_id, transactions)));
        let results = verification.await;
        for (index, verdict) in verdicts.into_iter().enumerate() {
            match results.as_ref().map(|results| results[index].is_ok()) {
                Ok(true) => {}
                Ok(false) => *verdict = Err(Refusal::InvalidSignature.to_error()),
                Err(error) => *verdict = Err(error.clone()),
            }
        }
    }
}
