//! Forwards a certificate from the relay of another group to the own group, unless its own relays deliver the quorum.
//!
//! A group whose relays all fail then loses one link delay instead of the relay timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{Certificate, MonotonicTime, Vote};

use crate::Message;
use crate::context::Context;

/// Covers the spread between the relays of one region, which all see the quorum at about the same time.
const BACKUP_DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct CertificateBackup {
    /// The due time of each held certificate. Only a quorum can add an entry.
    certificates: BTreeMap<Vote, (MonotonicTime, Certificate)>,
}

impl CertificateBackup {
    pub(super) fn hold_certificate(&mut self, certificate: &Certificate, context: &Context) {
        let due_at = context.now.monotonic + BACKUP_DELAY;
        self.certificates.entry(certificate.vote).or_insert_with(|| (due_at, certificate.clone()));
    }

    /// Records that a member of the own group has delivered a certificate for `vote`, or such votes of others.
    pub(super) fn record_delivery(&mut self, vote: &Vote) {
        self.certificates.remove(vote);
    }

    pub(super) fn get_deadline(&self) -> Option<MonotonicTime> {
        self.certificates.values().map(|(due_at, _)| *due_at).min()
    }

    pub(super) fn forward_due_certificates(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        for (_, (_, certificate)) in self.certificates.extract_if(.., |_, (due_at, _)| *due_at <= now) {
            if context.recovery_budget.has_capacity(now) {
                context.metrics.vote_backup_certificates += 1;
                context.send_recovery_message(
                    context.list_group_peers(),
                    Message::Certificate(certificate),
                    0,
                );
            }
        }
    }
}
