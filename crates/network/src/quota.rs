//! Inbound backpressure. A peer whose frames are not yet consumed is not read, so TCP flow control
//! slows that peer alone, and the queues behind the network need no overflow policy of their own.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use jonquil_types::ValidatorIndex;

use crate::event_loop::MAINTENANCE_INTERVAL;
use crate::mailbox::{Command, Mailbox};

/// Charged on top of each frame's length, so that the quota also bounds the number of frames.
const FRAME_OVERHEAD_BYTES: usize = 512;

/// One per peer and channel. It outlives sessions, so reconnecting does not reset it.
pub(crate) struct InboundQuota {
    peer: ValidatorIndex,
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// Maintenance passes until the peer is read again.
    throttled_pass_count: AtomicU32,
    mailbox: Arc<Mailbox>,
}

/// The share of its sender's inbound quota that one frame holds until this value is dropped.
pub struct InboundPermit {
    quota: Arc<InboundQuota>,
    byte_count: usize,
}

impl InboundQuota {
    pub(crate) fn new(peer: ValidatorIndex, limit_bytes: usize, mailbox: Arc<Mailbox>) -> Self {
        Self { peer, limit_bytes, used_bytes: 0.into(), throttled_pass_count: 0.into(), mailbox }
    }

    /// Always succeeds: the frames of a read that has started may exceed the limit.
    pub(crate) fn acquire_permit(self: &Arc<Self>, frame_bytes: usize) -> InboundPermit {
        let byte_count = frame_bytes + FRAME_OVERHEAD_BYTES;
        self.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        InboundPermit { quota: self.clone(), byte_count }
    }

    pub(crate) fn allows_reading(&self) -> bool {
        self.used_bytes.load(Ordering::Relaxed) < self.limit_bytes
            && self.throttled_pass_count.load(Ordering::Relaxed) == 0
    }

    pub(crate) fn advance_throttle(&self) {
        let _ = self
            .throttled_pass_count
            .try_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1));
    }
}

impl InboundPermit {
    /// Stops reading from the sender for `duration`, give or take 100 ms. For frames that cost CPU time
    /// but occupy no queue.
    pub fn throttle_sender(&self, duration: Duration) {
        let pass_count = duration.div_duration_f64(MAINTENANCE_INTERVAL).ceil() as u32;
        self.quota.throttled_pass_count.fetch_max(pass_count, Ordering::Relaxed);
    }
}

impl Drop for InboundPermit {
    fn drop(&mut self) {
        let InboundQuota { peer, limit_bytes, used_bytes, mailbox, .. } = &*self.quota;
        let previous_bytes = used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
        if previous_bytes >= *limit_bytes && previous_bytes - self.byte_count < *limit_bytes {
            mailbox.post_command(Command::ResumeReading(*peer));
        }
    }
}
