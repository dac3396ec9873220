//! The signature checks for which a prevote waits. They have their own threads at normal priority, so they
//! never queue behind submissions or gossip.

use std::iter;
use std::sync::Arc;

use crossbeam_channel::{Receiver, select_biased};
use jonquil_engine::{Event, TransactionSource, Verifier};
use jonquil_network::ThreadHeartbeat;
use jonquil_types::{BlockId, CachingVerifier, Certificate, Transaction};

use crate::inbox::Inbox;

/// Signatures per batch of a repair job. Certificates are verified between batches.
pub const REPAIR_BATCH_SIGNATURES: usize = 1024;

#[derive(Clone)]
pub(crate) struct BlockVerifier {
    pub(crate) transaction_verifier: Arc<CachingVerifier>,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) certificate_jobs: Receiver<(BlockId, Certificate)>,
    pub(crate) repair_jobs: Receiver<(TransactionSource, Vec<Transaction>)>,
}

impl BlockVerifier {
    pub(crate) fn verify_until_closed(&self, heartbeat: &ThreadHeartbeat) {
        loop {
            heartbeat.record_beat();
            select_biased! {
                recv(self.certificate_jobs) -> job => {
                    let Ok(job) = job else { return };
                    self.verify_certificate(job);
                }
                recv(self.repair_jobs) -> job => {
                    let Ok(job) = job else { return };
                    self.verify_repairs(job, heartbeat);
                }
                default(ThreadHeartbeat::INTERVAL) => {}
            }
        }
    }

    fn verify_certificate(&self, (block_id, certificate): (BlockId, Certificate)) {
        let is_valid = self.verifier.is_valid_certificate(&certificate);
        self.inbox.push_event(Event::CertificateVerified { block_id, is_valid });
    }

    /// Verifies `first_job` together with small jobs that wait behind it.
    fn verify_repairs(&self, first_job: (TransactionSource, Vec<Transaction>), heartbeat: &ThreadHeartbeat) {
        let (mut transactions, mut sources) = (Vec::new(), Vec::new());
        for (source, mut job_transactions) in iter::once(first_job).chain(self.repair_jobs.try_iter()) {
            sources.push((source, job_transactions.len()));
            transactions.append(&mut job_transactions);
            if transactions.len() >= REPAIR_BATCH_SIGNATURES {
                break;
            }
        }
        let mut all_results = transactions.chunks(REPAIR_BATCH_SIGNATURES).flat_map(|batch| {
            heartbeat.record_beat();
            self.certificate_jobs.try_iter().for_each(|job| self.verify_certificate(job));
            self.transaction_verifier.verify_transactions(batch.to_vec())
        });
        for (source, transaction_count) in sources {
            let results = all_results.by_ref().take(transaction_count).collect();
            self.inbox.push_event(Event::TransactionsVerified { source, results });
        }
    }
}
