//! `getTransaction`.

use jonquil_api::{GetTransactionParameters, RpcError, TransactionResult, TransactionStatus};
use jonquil_types::Height;

use super::{Submissions, build_confirmed_result};
use crate::outbox::Priority;

impl Submissions {
    /// `height` is the height that the node had reached when the read began.
    pub async fn get_transaction(
        &self,
        GetTransactionParameters { id, valid_from, known_heights, .. }: GetTransactionParameters,
        height: Height,
        has_outcomes: bool,
    ) -> Result<TransactionResult, RpcError> {
        // The tracker is read first, because a commit enters the index before it leaves the tracker.
        // It knows only the dispatched blocks, and a restored snapshot moves `height` past them.
        let is_tracked = height <= self.tip.get_dispatched_height();
        let status = if is_tracked { self.tracker.get_status(&id) } else { TransactionStatus::Unknown };
        let earliest_height = self.blocks.begin_lookup(height);
        match self.blocks.find_inclusions(vec![id], height, Priority::Normal).await.remove(0) {
            Ok(Some(inclusion)) => {
                let needs_header = !known_heights.contains(&inclusion.0.summary.height);
                return Ok(build_confirmed_result(&inclusion, height, needs_header, has_outcomes));
            }
            // Only an acceptance by the own engine rules out a commit without the index.
            Err(error) if status != TransactionStatus::Pending || self.backend.is_forwarding() => {
                return Err(error);
            }
            _ => self.tip.check_recency()?,
        }
        if status == TransactionStatus::Unknown {
            self.blocks
                .read_history_start(earliest_height, Priority::Normal)
                .await?
                .check_window(valid_from)?;
        }
        Ok(TransactionResult { id, status, height, confirmation: None, was_pending: false })
    }
}
