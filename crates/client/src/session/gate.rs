//! The conditions under which a session may abandon a transaction. `vectors/abandonment.json` has them as test cases.
//!
//! Every time here is a verified block time. The local clock can be wrong, and runs on while the chain commits nothing.

use std::time::Duration;

use jonquil_types::{Backoff, Timestamp};

/// The margin from the second expiry on.
const MARGIN: Backoff = Backoff::new(Duration::from_millis(40), Duration::from_secs(4));

#[derive(Clone, Copy, Debug)]
pub(crate) enum Reason {
    /// No block after `block_time` can include it.
    Ended {
        block_time: Timestamp,
    },
    /// A predecessor has ended at `block_time`, and it would end too before a block has the skip.
    Margin {
        block_time: Timestamp,
        margin: Duration,
    },
    Unsubmitted,
    /// The latest answer of a node is a refusal, or it has not left the client.
    Refused,
    /// A later removal has waited long enough for its acceptance.
    Unaccepted,
    /// A later removal has waited until `deadline` for its execution.
    Omitted {
        block_time: Timestamp,
        deadline: Timestamp,
    },
    /// `verdict_count` distinct endpoints of `endpoint_count` have said that no successor can follow this unpaid removal.
    Blocking {
        verdict_count: usize,
        endpoint_count: usize,
        max_refusal_count: usize,
    },
}

/// What a session knows about a retained transaction.
#[derive(Clone, Copy, Debug)]
#[cfg_attr(test, derive(serde::Deserialize), serde(rename_all = "camelCase"))]
pub(super) struct TransactionStatus {
    pub is_removal: bool,
    pub is_submitted: bool,
    pub is_accepted: bool,
    pub has_submitted_successor: bool,
    pub expires_at: Timestamp,
}

impl Reason {
    /// Returns its `kind` in the vectors.
    pub(super) fn get_kind(self) -> &'static str {
        match self {
            Self::Ended { .. } => "ended",
            Self::Margin { .. } => "margin",
            Self::Unsubmitted => "unsubmitted",
            Self::Refused => "refused",
            Self::Unaccepted => "unaccepted",
            Self::Omitted { .. } => "omitted",
            Self::Blocking { .. } => "blocking",
        }
    }

    pub(super) fn applies_to(self, status: TransactionStatus) -> bool {
        let TransactionStatus { is_removal, is_submitted, is_accepted, has_submitted_successor, expires_at } =
            status;
        match self {
            Self::Ended { block_time } => expires_at <= block_time,
            Self::Margin { block_time, margin } => {
                has_submitted_successor && expires_at < block_time + margin
            }
            Self::Unsubmitted => !is_submitted,
            Self::Refused => !(is_accepted || is_removal && has_submitted_successor),
            Self::Unaccepted => !is_removal && !is_accepted,
            Self::Omitted { block_time, deadline } => !is_removal && deadline <= block_time,
            Self::Blocking { verdict_count, endpoint_count, max_refusal_count } => {
                is_removal && verdict_count >= max_refusal_count.min(endpoint_count).max(1)
            }
        }
    }
}

/// `expiry_count` is the number of earlier headers that have ended a transaction since the last confirmation.
pub(super) fn compute_margin(expiry_count: u32) -> Duration {
    expiry_count.checked_sub(1).map_or(Duration::ZERO, |count| MARGIN.compute_delay(count))
}

/// Returns the block time from which a removal passes accepted predecessors. `clock_time` and `block_time` are those of its
/// submission: the former may be behind, and the latter is stale in an idle client.
pub(crate) fn compute_omission_deadline(
    valid_from: Timestamp,
    clock_time: Timestamp,
    block_time: Timestamp,
    timeout: Duration,
) -> Timestamp {
    valid_from.max(clock_time).max(block_time) + timeout
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    fn list_cases(section: &str) -> Vec<Value> {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/abandonment.json");
        let vectors: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let cases = vectors[section].as_array().unwrap().clone();
        assert!(!cases.is_empty(), "{section} has no case");
        cases
    }

    fn parse_number(object: &Value, key: &str) -> u64 {
        object[key].as_u64().unwrap_or_else(|| panic!("{key} of {object} is no number"))
    }

    #[test]
    fn gate_agrees_with_the_vectors() {
        for case in list_cases("gate") {
            let parse_time = |key| Timestamp(parse_number(&case["reason"], key));
            let reason = match case["reason"]["kind"].as_str().unwrap() {
                "ended" => Reason::Ended { block_time: parse_time("blockTime") },
                "margin" => Reason::Margin {
                    block_time: parse_time("blockTime"),
                    margin: Duration::from_micros(parse_number(&case["reason"], "marginMicros")),
                },
                "unsubmitted" => Reason::Unsubmitted,
                "refused" => Reason::Refused,
                "unaccepted" => Reason::Unaccepted,
                "omitted" => {
                    Reason::Omitted { block_time: parse_time("blockTime"), deadline: parse_time("deadline") }
                }
                "blocking" => {
                    let [verdict_count, endpoint_count, max_refusal_count] =
                        ["verdictCount", "endpointCount", "maxRefusalCount"]
                            .map(|key| parse_number(&case["reason"], key) as usize);
                    Reason::Blocking { verdict_count, endpoint_count, max_refusal_count }
                }
                kind => panic!("unknown kind {kind}"),
            };
            assert_eq!(reason.get_kind(), case["reason"]["kind"]);
            let status = serde_json::from_value(case["transaction"].clone()).unwrap();
            assert_eq!(reason.applies_to(status), case["expected"], "{}", case["name"]);
        }
    }

    #[test]
    fn margins_and_deadlines_agree_with_the_vectors() {
        for case in list_cases("margins") {
            let margin = compute_margin(parse_number(&case, "expiryCount") as u32);
            assert_eq!(margin.as_micros() as u64, case["expected"], "{}", case["name"]);
        }
        for case in list_cases("omissionDeadlines") {
            let [valid_from, clock_time, block_time] =
                ["validFrom", "clockTime", "blockTime"].map(|key| Timestamp(parse_number(&case, key)));
            let timeout = Duration::from_micros(parse_number(&case, "timeoutMicros"));
            let deadline = compute_omission_deadline(valid_from, clock_time, block_time, timeout);
            assert_eq!(deadline.0, case["expected"], "{}", case["name"]);
        }
    }
}
