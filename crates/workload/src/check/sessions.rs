//! Checks on client sessions: the chain's rule `after <= floor < valid_from`, and each client's signing order.
//!
//! The rule is written out here, so that an error in the validators' replay set cannot hide itself.

use hashbrown::HashMap;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Header, Height, NonceKey, Timestamp};

use super::transactions::TransactionIndex;
use super::{Findings, IncludedTransaction};
use crate::violation::ViolationLog;
use crate::{History, HistoryEvent, ViolationKind};

/// Receives the blocks that were read, in ascending order of height.
#[derive(Default)]
pub(super) struct SessionChecker {
    /// The highest `valid_from` that each session has included.
    floors: HashMap<NonceKey, Timestamp>,
    last_height: Height,
    /// Every block from this time on was read. An earlier predecessor may be in one that was not.
    complete_since: Timestamp,
    transaction_count: u64,
    unchecked_count: u64,
}

impl SessionChecker {
    pub fn start_block(&mut self, header: &Header) {
        if std::mem::replace(&mut self.last_height, header.height) + 1 != header.height {
            self.complete_since = header.time;
        }
    }

    pub fn check_transaction(
        &mut self,
        transaction: &IncludedTransaction,
        header: &Header,
        log: &mut ViolationLog,
    ) {
        let Some(position) = transaction.session else { return };
        let (id, height, valid_from) = (transaction.id, header.height, transaction.window.valid_from);
        let last_valid_from = self.floors.entry(transaction.nonce_key).or_default();
        let floor = (header.time - MAX_VALIDITY_WINDOW).max(*last_valid_from);
        *last_valid_from = valid_from.max(*last_valid_from);
        self.transaction_count += 1;
        let after = position.after.unwrap_or_default();
        if valid_from <= floor || (after > floor && after >= self.complete_since) {
            let detail = format_args!(
                "transaction {id} at height {height} violates after {} <= floor {} < valid_from {}",
                after.0, floor.0, valid_from.0
            );
            log.add_violation(ViolationKind::InvalidSessionPosition, detail);
        } else if after > floor {
            self.unchecked_count += 1;
        }
    }

    pub fn describe_coverage(&self, findings: &mut Findings) {
        findings.checked.push(format!(
            "after <= floor < valid_from: {} transactions in {} client sessions",
            self.transaction_count,
            self.floors.len()
        ));
        if self.unchecked_count > 0 {
            findings.unchecked.push(format!(
                "the predecessors of {} transactions: they may be in blocks that were not read",
                self.unchecked_count
            ));
        }
    }
}

/// Requires that the included transactions of each session are in the order in which the client signed them. This
/// uses neither `after` nor `valid_from`, so it also catches a client that sets them wrongly. Returns their number.
pub(super) fn check_signing_order(
    history: &History,
    index: &TransactionIndex,
    log: &mut ViolationLog,
) -> usize {
    let find_inclusion = |event: &HistoryEvent| {
        let HistoryEvent::Signed { id, sequence } = *event else { return None };
        let inclusion = index.inclusions.get(&id)?;
        Some((inclusion.session_key?, (inclusion.height, inclusion.index), sequence, id))
    };
    let mut inclusions: Vec<_> = history.events.iter().filter_map(find_inclusion).collect();
    inclusions.sort_unstable();
    for [(first_key, _, first_sequence, first_id), (key, (height, _), sequence, id)] in
        inclusions.array_windows()
    {
        if first_key == key && first_sequence > sequence {
            let name = &history.name;
            let detail = format_args!(
                "{name}: transaction {id} at height {height} follows {first_id}, which was signed later"
            );
            log.add_violation(ViolationKind::SigningOrderChanged, detail);
        }
    }
    inclusions.len()
}
