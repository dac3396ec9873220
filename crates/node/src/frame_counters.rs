//! Counts the frames between validators by kind, which shows what a stalled or overloaded node spends its links on.

use std::sync::atomic::{AtomicU64, Ordering};

use jonquil_engine::{FrameKind, Message};
use jonquil_types::Counters;

type Counts = [AtomicU64; FrameKind::NAMES.len()];

#[derive(Default)]
pub(crate) struct FrameCounters {
    /// Without the responses of the serving threads.
    sent_counts: Counts,
    received_counts: Counts,
}

impl FrameCounters {
    pub(crate) fn record_sent_frames(&self, message: &Message, recipient_count: usize) {
        self.sent_counts[message.get_kind() as usize].fetch_add(recipient_count as u64, Ordering::Relaxed);
    }

    pub(crate) fn record_received_frame(&self, message: &Message) {
        self.received_counts[message.get_kind() as usize].fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn add_counters(&self, counters: &mut Counters) {
        for (direction, counts) in [("sent", &self.sent_counts), ("received", &self.received_counts)] {
            for (kind, count) in FrameKind::NAMES.into_iter().zip(counts) {
                counters.insert(format!("{direction}_{kind}_frames"), count.load(Ordering::Relaxed));
            }
        }
    }
}
