//! Weaker designs of sessions, which the checker must reject. They change what is signed, what a start restores and
//! what the fee worker reports, so the shipped crates contain no switch.

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_engine::{BootState, Event};
use jonquil_exchange::Exchange;
use jonquil_mempool::{FeeReport, Mempool};
use jonquil_state::Application;
use jonquil_types::{
    Block, ChainId, Height, SessionPosition, SigningKey, Transaction, TransactionError, TransactionId,
    ValidityWindow,
};

use super::signing_log::SigningLog;
use crate::simulator::Defect;
use crate::simulator::simulation::Simulation;

/// Returns the position to sign, or an error if the library is not to get the transaction.
pub(super) fn weaken_position(
    defect: Option<Defect>,
    position: SessionPosition,
    window: ValidityWindow,
    payload: &[u8],
    log: &SigningLog,
) -> Result<SessionPosition, TransactionError> {
    match (defect, payload.is_empty()) {
        (Some(Defect::UnsignedAfter), _) | (Some(Defect::SkipWithoutAfter), true) => {
            Ok(SessionPosition { after: None, ..position })
        }
        (Some(Defect::NoSkip), true) => Err(TransactionError::InvalidSignature),
        (Some(Defect::WaitsForUnsubmitted), true) if !log.submitted_times.contains(&window.valid_from) => {
            Err(TransactionError::InvalidSignature)
        }
        _ => Ok(position),
    }
}

/// [`Defect::SignsAgain`]. Only the process that has signed a transaction again knows its second ID.
pub(super) struct SecondSignatures {
    key: SigningKey,
    chain_id: ChainId,
    original_ids: BTreeMap<TransactionId, TransactionId>,
}

impl SecondSignatures {
    pub fn new(key: SigningKey, chain_id: ChainId) -> Self {
        Self { key, chain_id, original_ids: BTreeMap::new() }
    }

    /// Replaces each skip and its successor with the successor at the position of the skip.
    pub fn replace_skips(&mut self, transactions: &mut [Transaction]) {
        for index in 1..transactions.len() {
            let (skip, original) = (&transactions[index - 1], &transactions[index]);
            let Some(position) = skip.get_session_position().filter(|_| skip.is_skip_for(original)) else {
                continue;
            };
            let (window, payload) = (original.get_window(), original.get_payload());
            if let Ok(second) =
                Transaction::sign_in_session(&self.key, self.chain_id, position, window, payload)
            {
                self.original_ids.insert(second.get_id(), original.get_id());
                transactions[index - 1..=index].fill(second);
            }
        }
    }

    pub fn get_original_id(&self, id: TransactionId) -> TransactionId {
        self.original_ids.get(&id).copied().unwrap_or(id)
    }
}

/// [`Defect::FeeCheckIgnoresSessions`]: the report on `draft` removes only its unpaid transactions.
pub(in crate::simulator) fn keep_blocked_successors(draft: &Block, event: &mut Event) {
    if let Event::FeesChecked(FeeReport::Proposal { block, unpaid_ids, .. }) = event {
        let unpaid = draft.get_transactions().iter().filter(|it| unpaid_ids.contains(&it.get_id()));
        let positions =
            Vec::from_iter(unpaid.map(|it| (it.get_nonce_key(), Some(it.get_window().valid_from))));
        let is_kept = |it: &&Transaction| {
            block.get_transactions().contains(it) || positions.contains(&(it.get_nonce_key(), it.get_after()))
        };
        let transactions = draft.get_transactions().iter().filter(is_kept).cloned().collect();
        *block = Arc::new(Block::new(
            draft.get_header().get_position(),
            draft.get_metadata().clone(),
            transactions,
        ));
    }
}

/// Rebuilds the replay set of `boot_state` without the session records that the defect loses. `fee` is that of its state.
pub(in crate::simulator) fn weaken_replay_set(
    simulation: &Simulation<'_>,
    boot_state: &mut BootState,
    fee: u64,
) {
    let (Some(defect @ (Defect::ShortSessionHistory | Defect::RecordEndsAtExpiry)), Some(tip)) =
        (simulation.options.defect, boot_state.recent_blocks.last())
    else {
        return;
    };
    let (time, heights) = (tip.block.get_header().time, (1..tip.block.get_height().0).map(Height));
    let blocks = heights.filter_map(|height| simulation.checker.get_block(height));
    let transactions = blocks.flat_map(|reference| reference.block.get_transactions());
    let mut latest = BTreeMap::from_iter(transactions.map(|it| (it.get_nonce_key(), it)));
    latest.retain(|_, it| {
        !it.is_in_session() || defect == Defect::RecordEndsAtExpiry && time < it.get_window().expires_at
    });
    let mut mempool = Mempool::new(
        simulation.plan.engine.mempool.clone(),
        Exchange::classify_payload,
        simulation.options.seed,
    )
    .with_cost_function(Exchange::compute_cost)
    .with_removal_function(Exchange::is_removal)
    .with_post_dating_function(Exchange::can_be_post_dated);
    mempool
        .restore_nonces(&Vec::from_iter(latest.iter().map(|(key, it)| (*key, it.get_replay_expiry()))), time);
    mempool.commit_block(&tip.block);
    mempool.set_fee(fee);
    boot_state.mempool = mempool;
}
