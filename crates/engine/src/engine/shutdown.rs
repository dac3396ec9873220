//! A validator that is about to stop gives up its turns, so that its exit fails no round.
//!
//! It announces the stop and keeps working. The proposers then omit its precommits from the certificates in their
//! blocks, and the election skips it as absent.

use jonquil_types::NodePhase;

use super::Engine;
use crate::Message;

impl Engine {
    /// Runs on each tick, because peers forget the announcement with a connection or an epoch.
    pub(super) fn announce_shutdown(&mut self) {
        if self.is_stopping && self.context.is_validator() {
            self.context.peers.get_peer_mut(self.context.get_own_index()).is_stopping = true;
            self.context.send_message(self.context.peers.list_connected(), Message::Stopping);
        }
    }

    /// After `Event::PrepareShutdown`, returns whether this validator has no further turn, or cannot lose its turns.
    pub fn is_ready_for_shutdown(&self) -> bool {
        let Self { context, pipeline, .. } = self;
        // The election skips at most `f`.
        let count_unavailable =
            || context.peers.mark_available().iter().filter(|is_available| !**is_available).count();
        self.is_stopping
            && (!context.is_validator()
                || self.get_phase() != NodePhase::Active
                || count_unavailable() > context.get_fault_tolerance()
                || (0..context.height_window)
                    .filter_map(|offset| {
                        pipeline.get_chain().get_schedule(pipeline.get_next_height() + offset)
                    })
                    .all(|schedule| schedule.is_skipped(context.get_own_index())))
    }
}
