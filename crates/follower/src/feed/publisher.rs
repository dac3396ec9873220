//! Hands blocks from the execution thread to the feed. It never waits, encodes nothing on the caller's
//! thread, and costs the same with any number of followers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use jonquil_engine::ExecutionJob;
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{Block, BlockId, Certificate, CertifiedBlock, Height, encode_value};
use parking_lot::Mutex;
use tokio::sync::{broadcast, watch};

use crate::wire::Reply;

/// A receiver that is further behind skips the oldest, and its follower requests the missing blocks.
const MAX_QUEUED_PUBLICATIONS: usize = 3 * MAX_HEIGHT_WINDOW as usize;
/// Served from memory, because the block log receives a block after its certificate is published.
const RECENT_BLOCK_COUNT: usize = MAX_HEIGHT_WINDOW as usize;
/// Further bodies of one height are not published.
const MAX_BODIES_PER_HEIGHT: usize = 3;

#[derive(Clone)]
pub struct Publisher {
    sender: broadcast::Sender<Arc<Publication>>,
    recent: Arc<Mutex<RecentBlocks>>,
    /// The last committed blocks, as a range of the encoded bytes of all that were published.
    recent_bytes: watch::Sender<Range<u64>>,
}

#[derive(Default)]
struct RecentBlocks {
    committed: VecDeque<CertifiedBlock>,
    /// The certificate of the newest state, which a commit or a restore has produced.
    tip_certificate: Option<Certificate>,
    /// The certificate of the last snapshot whose restore has begun.
    restore_certificate: Option<Certificate>,
    /// The published bodies of the undecided heights.
    body_ids: BTreeMap<Height, Vec<BlockId>>,
}

pub(crate) enum Subject {
    Body(Arc<Block>),
    Commit(CertifiedBlock),
    Restore(Certificate),
}

pub(crate) struct Publication {
    pub subject: Subject,
    frame: OnceLock<Bytes>,
}

impl Publication {
    /// Encodes the frame once for all followers.
    pub fn get_frame(&self) -> Bytes {
        let encode_frame = || {
            let reply = match &self.subject {
                Subject::Body(block) => Reply::Body(block.clone()),
                Subject::Commit(certified) => Reply::Commit(certified.certificate.clone()),
                Subject::Restore(certificate) => Reply::Commit(certificate.clone()),
            };
            encode_value(&reply).into()
        };
        self.frame.get_or_init(encode_frame).clone()
    }
}

fn estimate_encoded_size(CertifiedBlock { block, certificate }: &CertifiedBlock) -> u64 {
    let header = block.get_header();
    u64::from(header.body_bytes) + borsh::object_length(&(header, certificate)).unwrap_or(0) as u64
}

impl Publisher {
    /// `tip` is the newest committed block, if any.
    pub fn new(tip: Option<CertifiedBlock>) -> Self {
        let tip_certificate = tip.as_ref().map(|tip| tip.certificate.clone());
        let recent =
            RecentBlocks { committed: tip.into_iter().collect(), tip_certificate, ..RecentBlocks::default() };
        let sender = broadcast::Sender::new(MAX_QUEUED_PUBLICATIONS);
        Self { sender, recent: Arc::new(recent.into()), recent_bytes: watch::Sender::new(0..0) }
    }

    /// Call it before `job` is performed, so that followers work in parallel with this node.
    pub fn publish_job(&self, job: &ExecutionJob) {
        let mut recent = self.recent.lock();
        let subject = match job {
            ExecutionJob::Execute(block) => {
                let body_ids = recent.body_ids.entry(block.get_height()).or_default();
                if body_ids.len() == MAX_BODIES_PER_HEIGHT || body_ids.contains(&block.get_id()) {
                    return;
                }
                body_ids.push(block.get_id());
                Subject::Body(block.clone())
            }
            ExecutionJob::Commit(certified) => {
                recent.body_ids.retain(|height, _| *height > certified.block.get_height());
                if recent.committed.len() == RECENT_BLOCK_COUNT {
                    recent.committed.pop_front();
                }
                recent.committed.push_back(certified.clone());
                recent.tip_certificate = Some(certified.certificate.clone());
                let recent_size: u64 = recent.committed.iter().map(estimate_encoded_size).sum();
                self.recent_bytes.send_modify(|bytes| {
                    let end = bytes.end + estimate_encoded_size(certified);
                    *bytes = end.saturating_sub(recent_size)..end;
                });
                Subject::Commit(certified.clone())
            }
            ExecutionJob::BeginRestore(manifest) => {
                recent.restore_certificate = Some(manifest.checkpoint.certificate.clone());
                return;
            }
            // A follower requests no block above the certificates that it has got, and no commit may follow.
            ExecutionJob::FinishRestore => {
                let Some(certificate) = recent.restore_certificate.take() else { return };
                Subject::Restore(recent.tip_certificate.insert(certificate).clone())
            }
            _ => return,
        };
        // Fails only if there is no receiver.
        let _ = self.sender.send(Arc::new(Publication { subject, frame: OnceLock::new() }));
    }

    /// Returns the newest committed block, and a receiver of everything after it.
    pub(crate) fn create_receiver(&self) -> (Option<CertifiedBlock>, broadcast::Receiver<Arc<Publication>>) {
        let recent = self.recent.lock();
        (recent.committed.back().cloned(), self.sender.subscribe())
    }

    /// Like `create_receiver`, but returns the certificate of the newest state, which may be that of a snapshot.
    pub(crate) fn create_push_receiver(
        &self,
    ) -> (Option<Certificate>, broadcast::Receiver<Arc<Publication>>) {
        let recent = self.recent.lock();
        (recent.tip_certificate.clone(), self.sender.subscribe())
    }

    pub(crate) fn watch_recent_bytes(&self) -> watch::Receiver<Range<u64>> {
        self.recent_bytes.subscribe()
    }

    pub(crate) fn get_tip_height(&self) -> Height {
        self.recent.lock().tip_certificate.as_ref().map_or(Height(0), |certificate| certificate.vote.height)
    }

    pub(crate) fn find_block(&self, height: Height) -> Option<CertifiedBlock> {
        self.recent.lock().committed.iter().find(|certified| certified.block.get_height() == height).cloned()
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::{BlockPosition, Round};

    use super::*;

    #[test]
    fn bodies_are_limited_per_height_across_a_whole_window() {
        let publisher = Publisher::new(None);
        let mut publications = publisher.create_receiver().1;
        for height in (1..=MAX_HEIGHT_WINDOW).map(Height) {
            for round in [0, 0, 1, 2, 3].map(Round) {
                let position = BlockPosition { height, round, ..Default::default() };
                publisher.publish_job(&ExecutionJob::Execute(
                    Block::new(position, Default::default(), Vec::new()).into(),
                ));
            }
            let rounds = std::iter::from_fn(|| match &publications.try_recv().ok()?.subject {
                Subject::Body(block) => Some(block.get_header().round.0),
                Subject::Commit(_) | Subject::Restore(_) => None,
            });
            assert_eq!(Vec::from_iter(rounds), [0, 1, 2], "height {height}");
        }
    }
}
