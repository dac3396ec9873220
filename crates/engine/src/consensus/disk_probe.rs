//! Detects a hung disk between two blocks, when no vote would reveal it.

use std::time::Duration;

use jonquil_types::MonotonicTime;

use crate::context::Context;
use crate::signer::Signer;

/// Up to this block interval, the stall timeout of at most 3 s reveals hung disks.
const MAX_UNPROBED_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// With `WRITE_TIMEOUT` and the heartbeat interval, it adds up to less than 3 s.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct DiskProbe {
    next_probe_at: MonotonicTime,
    /// Set while a write is pending: the last synced sequence number, and the first tick that saw it.
    pending_write: Option<(u64, MonotonicTime)>,
    is_write_overdue: bool,
}

impl DiskProbe {
    pub(super) fn handle_tick(&mut self, signer: &mut Signer, context: &mut Context) {
        if context.block_interval <= MAX_UNPROBED_BLOCK_INTERVAL {
            *self = Self::default();
            return;
        }
        let (now, sequence) = (context.now.monotonic, signer.get_synced_sequence());
        if self.next_probe_at <= now
            && let Some(write) = signer.repeat_last_write()
        {
            self.next_probe_at = now + PROBE_INTERVAL;
            context.push_action(write);
        }
        let unchanged_write = self.pending_write.filter(|(old_sequence, _)| *old_sequence == sequence);
        self.pending_write = signer.has_pending_write().then(|| unchanged_write.unwrap_or((sequence, now)));
        self.is_write_overdue = self.pending_write.is_some_and(|(_, seen_at)| now - seen_at >= WRITE_TIMEOUT);
    }

    pub(super) fn is_write_overdue(&self) -> bool {
        self.is_write_overdue
    }
}
