//! Broken promises, as the load driver and the checker report them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// Further violations of one kind are only counted.
const MAX_LISTED_PER_KIND: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// Two different blocks at one height.
    Fork,
    /// Two different execution results for one block.
    ResultMismatch,
    InvalidCertificate,
    /// A block does not name the previous block as its parent, or its time does not advance.
    BrokenChain,
    /// A node's block body or receipts are not the certified ones.
    BodyMismatch,
    DuplicateTransaction,
    ReplayedNonce,
    OutsideValidityWindow,
    /// A version 2 transaction is included although `after <= floor < valid_from` does not hold.
    InvalidSessionPosition,
    /// Two transactions of a client session are included in another order than that of their signing.
    SigningOrderChanged,
    /// A confirmed transaction is absent from the height that the client was given.
    LostTransaction,
    ReceiptMismatch,
    ExpiredButIncluded,
    StaleRead,
    Equivocation,
    /// Execution from genesis without speculation gives another result than the certified one.
    ReplayMismatch,
    AssetTotalChanged,
    /// An honest node gave an answer that was stale or did not match its proof.
    InvalidAnswer,
    /// An honest node panicked or stopped by itself.
    NodeExited,
    /// A fault scenario timed out while it waited for commits or for the recovery of a node.
    NoProgress,
    /// A fault scenario measured no effect of its fault.
    FaultNotInjected,
    /// A fault scenario exceeded a limit that holds on any machine.
    LimitExceeded,
    /// A fault scenario exceeded a limit that depends on the speed of the machine.
    SpeedLimitExceeded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub detail: String,
}

#[derive(Debug, Default)]
pub(crate) struct ViolationLog {
    violations: Vec<Violation>,
    counts: BTreeMap<ViolationKind, u64>,
}

impl ViolationLog {
    pub fn add_violation(&mut self, kind: ViolationKind, detail: fmt::Arguments<'_>) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_LISTED_PER_KIND {
            self.violations.push(Violation { kind, detail: detail.to_string() });
        }
    }

    pub fn into_violations(mut self) -> Vec<Violation> {
        for (kind, count) in self.counts.into_iter().filter(|(_, count)| *count > MAX_LISTED_PER_KIND) {
            let detail = format!("{} more of this kind", count - MAX_LISTED_PER_KIND);
            self.violations.push(Violation { kind, detail });
        }
        self.violations
    }
}

/// Writes the last section of a text summary.
pub(crate) fn write_violations(formatter: &mut fmt::Formatter<'_>, violations: &[Violation]) -> fmt::Result {
    write!(formatter, "Violations:{}", if violations.is_empty() { " none" } else { "" })?;
    violations.iter().try_for_each(|Violation { kind, detail }| write!(formatter, "\n  {kind:?}: {detail}"))
}
