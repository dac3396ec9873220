//! Checks on block bodies: they are the certified ones, and each transaction is valid at its position.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use jonquil_types::{Height, NonceKey, Timestamp, TransactionId};

use super::chains::get_tip;
use super::sessions::SessionChecker;
use super::{BlockBody, Findings, IncludedTransaction, ReferenceChain};
use crate::{ReceiptDigest, ViolationKind};

/// The transactions of the bodies that match the reference chain.
#[derive(Default)]
pub(super) struct TransactionIndex {
    pub heights: BTreeSet<Height>,
    /// The first inclusion of each transaction.
    pub inclusions: HashMap<TransactionId, Inclusion>,
    /// The height that used each nonce of version 1, and the end of that transaction's validity window.
    nonces: HashMap<NonceKey, (Height, Timestamp)>,
}

pub(super) struct Inclusion {
    pub height: Height,
    /// The index in the block.
    pub index: u32,
    pub receipt: Option<ReceiptDigest>,
    /// `None` for version 1.
    pub session_key: Option<NonceKey>,
}

impl TransactionIndex {
    fn add_transaction(
        &mut self,
        transaction: &IncludedTransaction,
        height: Height,
        index: u32,
        block_time: Timestamp,
        findings: &mut Findings,
    ) {
        let IncludedTransaction { id, nonce_key, session, window, receipt } = *transaction;
        if !window.contains_time(block_time) {
            let detail =
                format_args!("transaction {id} with {window:?} is at height {height}, {block_time:?}");
            findings.log.add_violation(ViolationKind::OutsideValidityWindow, detail);
        }
        if let Some(Inclusion { height: first_height, .. }) = self.inclusions.get(&id) {
            let detail = format_args!("transaction {id} is at heights {first_height} and {height}");
            return findings.log.add_violation(ViolationKind::DuplicateTransaction, detail);
        }
        self.inclusions
            .insert(id, Inclusion { height, index, receipt, session_key: session.map(|_| nonce_key) });
        if session.is_none()
            && let Some((first_height, expires_at)) =
                self.nonces.insert(nonce_key, (height, window.expires_at))
            && block_time < expires_at
        {
            let detail =
                format_args!("transaction {id} at height {height} reuses a nonce of height {first_height}");
            findings.log.add_violation(ViolationKind::ReplayedNonce, detail);
        }
    }
}

pub(super) fn check_bodies(
    bodies: &BTreeMap<Height, BlockBody>,
    chain: &ReferenceChain<'_>,
    findings: &mut Findings,
) -> TransactionIndex {
    let (mut index, mut sessions) = (TransactionIndex::default(), SessionChecker::default());
    for (&height, certified) in chain {
        let Some(body) = bodies.get(&height) else { continue };
        let has_other_receipts =
            body.receipts_root.is_some_and(|root| root != certified.result.receipts_root);
        if body.block_id != certified.header.compute_id() || has_other_receipts {
            let detail = format_args!("the body or receipts of height {height} are not the certified ones");
            findings.log.add_violation(ViolationKind::BodyMismatch, detail);
            continue;
        }
        index.heights.insert(height);
        sessions.start_block(&certified.header);
        for (transaction_index, transaction) in (0..).zip(&body.transactions) {
            index.add_transaction(transaction, height, transaction_index, certified.header.time, findings);
            sessions.check_transaction(transaction, &certified.header, &mut findings.log);
        }
    }
    sessions.describe_coverage(findings);
    findings.checked.push(format!(
        "no duplicate transaction, replayed nonce or validity window violation: {} transactions in {} blocks",
        index.inclusions.len(),
        index.heights.len()
    ));
    let missing_count = get_tip(chain).0.saturating_sub(index.heights.len() as u64);
    if missing_count > 0 {
        findings.unchecked.push(format!(
            "duplicate, replayed or expired transactions in {missing_count} blocks: no valid body was read"
        ));
    }
    index
}
