//! Checks on what clients were told: confirmations, expirations, blocks and read heights.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use jonquil_types::{BlockId, Hash, Height, TransactionId};

use super::chains::get_tip;
use super::sessions::check_signing_order;
use super::transactions::TransactionIndex;
use super::{Findings, Records, ReferenceChain};
use crate::violation::ViolationLog;
use crate::{History, HistoryEvent, ReceiptDigest, ViolationKind};

/// The block ID and result hash that clients were shown at each height.
#[derive(Default)]
pub(crate) struct ShownBlocks(BTreeMap<Height, Vec<(BlockId, Hash)>>);

impl ShownBlocks {
    /// Returns whether this block and result are new. If they conflict with earlier ones, logs that.
    pub fn insert_block(
        &mut self,
        height: Height,
        block_id: BlockId,
        result_hash: Hash,
        log: &mut ViolationLog,
    ) -> bool {
        let blocks = self.0.entry(height).or_default();
        if blocks.contains(&(block_id, result_hash)) {
            return false;
        }
        if let Some((first_id, first_result)) = blocks.first() {
            let kind =
                if *first_id == block_id { ViolationKind::ResultMismatch } else { ViolationKind::Fork };
            let detail = format_args!(
                "height {height}: a client was shown block {block_id} with result {result_hash}, which \
                 conflicts with block {first_id} with result {first_result}"
            );
            log.add_violation(kind, detail);
        }
        blocks.push((block_id, result_hash));
        true
    }
}

struct ConfirmationChecker<'a> {
    index: &'a TransactionIndex,
    /// No height above this one can have been certified, if the chains that were read can tell.
    max_certified_height: Option<Height>,
    checked_count: u64,
    unchecked_count: u64,
}

impl ConfirmationChecker<'_> {
    fn check_confirmation(
        &mut self,
        id: TransactionId,
        height: Height,
        receipt: ReceiptDigest,
        log: &mut ViolationLog,
    ) {
        match self.index.inclusions.get(&id).map(|inclusion| (inclusion.height, inclusion.receipt)) {
            Some((chain_height, _)) if chain_height != height => log.add_violation(
                ViolationKind::LostTransaction,
                format_args!("transaction {id} was confirmed at height {height}, but is at {chain_height}"),
            ),
            Some((_, Some(chain_receipt))) if chain_receipt != receipt => log.add_violation(
                ViolationKind::ReceiptMismatch,
                format_args!("transaction {id} at height {height} has another receipt than the client's"),
            ),
            Some((_, Some(_))) => {}
            None if self.index.heights.contains(&height)
                || self.max_certified_height.is_some_and(|max_height| height > max_height) =>
            {
                log.add_violation(
                    ViolationKind::LostTransaction,
                    format_args!(
                        "transaction {id} was confirmed at height {height}, but is not in the chain"
                    ),
                );
            }
            Some((_, None)) | None => return self.unchecked_count += 1,
        }
        self.checked_count += 1;
    }

    fn describe_coverage(&self, findings: &mut Findings) {
        let Self { checked_count, unchecked_count, .. } = *self;
        findings.checked.push(format!(
            "in the chain at the confirmed height, with the client's receipt: {checked_count} transactions"
        ));
        findings.unchecked_confirmation_count = unchecked_count;
        if unchecked_count > 0 {
            findings
                .unchecked
                .push(format!("{unchecked_count} confirmations: their blocks or receipts were not read"));
        }
    }
}

/// Returns `None` unless the chains that were read intersect every quorum.
fn find_max_certified_height(records: &Records, chain: &ReferenceChain<'_>) -> Option<Height> {
    // A certificate at height h means that a quorum has stored the commit of h - 1.
    let validators = &records.get_latest_committee().validators;
    let meets_every_quorum =
        records.count_honest_validator_chains() + validators.get_quorum() > validators.get_count();
    meets_every_quorum.then(|| get_tip(chain) + 1)
}

pub(super) fn check_histories(
    records: &Records,
    chain: &ReferenceChain<'_>,
    index: &TransactionIndex,
    findings: &mut Findings,
) {
    if records.histories.is_empty() {
        return findings.unchecked.push("confirmations, expirations and reads: no history was given".into());
    }
    let mut blocks = ShownBlocks::default();
    for (height, certified) in chain {
        let result_hash = certified.result.compute_hash();
        blocks.insert_block(*height, certified.header.compute_id(), result_hash, &mut findings.log);
    }
    let max_certified_height = find_max_certified_height(records, chain);
    let mut checker =
        ConfirmationChecker { index, max_certified_height, checked_count: 0, unchecked_count: 0 };
    let (mut expired_count, mut read_count, mut ordered_count) = (0, 0, 0);
    for history in &records.histories {
        for event in &history.events {
            match *event {
                HistoryEvent::Block { height, block_id, result_hash } => {
                    blocks.insert_block(height, block_id, result_hash, &mut findings.log);
                }
                HistoryEvent::Confirmed { id, height, receipt, .. } => {
                    checker.check_confirmation(id, height, receipt, &mut findings.log);
                }
                HistoryEvent::Expired { id } => {
                    expired_count += 1;
                    let Some(height) = index.inclusions.get(&id).map(|inclusion| inclusion.height) else {
                        continue;
                    };
                    let detail =
                        format_args!("transaction {id} was reported expired, but is at height {height}");
                    findings.log.add_violation(ViolationKind::ExpiredButIncluded, detail);
                }
                HistoryEvent::Read { .. } => read_count += 1,
                HistoryEvent::Refused { .. } | HistoryEvent::Signed { .. } => {}
            }
        }
        check_reads(history, &mut findings.log);
        ordered_count += check_signing_order(history, index, &mut findings.log);
        if history.is_truncated {
            findings.unchecked.push(format!("the end of history {}: the file is truncated", history.name));
        }
    }
    checker.describe_coverage(findings);
    findings.checked.extend([
        format!("in the signing order of their client session: {ordered_count} transactions"),
        format!("reported expired and absent from the chain: {expired_count} transactions"),
        format!("no older than a height that the account had been shown: {read_count} reads"),
    ]);
    let unmatched_count = blocks.0.len() - chain.len();
    if unmatched_count > 0 {
        findings
            .unchecked
            .push(format!("{unmatched_count} blocks shown to clients: on no chain that was read"));
    }
}

/// A read must not be older than any height that its account was shown before the read started. This uses
/// only the recorded times, so it also catches a client that sent too low a minimum height.
fn check_reads(history: &History, log: &mut ViolationLog) {
    // At equal times a start sorts first, because the two events may have been concurrent.
    let mut steps: Vec<(u64, bool, u32, Height)> = Vec::new();
    for event in &history.events {
        match *event {
            HistoryEvent::Confirmed { account, height, shown_at_us, .. } => {
                steps.push((shown_at_us, true, account, height));
            }
            HistoryEvent::Read { account, height, started_at_us, shown_at_us } => {
                steps.extend([(started_at_us, false, account, height), (shown_at_us, true, account, height)]);
            }
            _ => {}
        }
    }
    steps.sort_unstable();
    let mut shown_heights: HashMap<u32, Height> = HashMap::new();
    for (_, is_shown, account, height) in steps {
        let shown_height = shown_heights.entry(account).or_default();
        if is_shown {
            *shown_height = height.max(*shown_height);
        } else if height < *shown_height {
            let name = &history.name;
            let detail = format_args!("{name}: account {account} read height {height} after {shown_height}");
            log.add_violation(ViolationKind::StaleRead, detail);
        }
    }
}
