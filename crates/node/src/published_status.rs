//! The status of the engine, as clients, followers and health checks may see it.
//!
//! The engine's height advances when it queues a commit or a restore, whereas RPC reads the state that the execution
//! thread has installed. A node therefore leaves `Recovering` or `Syncing` only once that state has reached the height
//! at which the engine left the phase.

use jonquil_types::{EngineStatus, Height, NodePhase};

#[derive(Default)]
pub(crate) struct PublishedStatus {
    engine: EngineStatus,
    /// The engine's height when it last left `Recovering`.
    recovered_height: Height,
    /// The engine's height when it last left `Syncing`.
    synced_height: Height,
}

impl PublishedStatus {
    /// Returns the previous phase of the engine.
    pub(crate) fn replace_status(&mut self, status: EngineStatus) -> NodePhase {
        let old_phase = self.engine.phase;
        match old_phase {
            NodePhase::Recovering => self.recovered_height = status.height,
            NodePhase::Syncing => self.synced_height = status.height,
            NodePhase::Active | NodePhase::Stalled | NodePhase::Halted => {}
        }
        self.engine = status;
        old_phase
    }

    pub(crate) fn get_phase(&self, state_height: Height) -> NodePhase {
        if state_height < self.recovered_height {
            NodePhase::Recovering
        } else if state_height < self.synced_height && self.engine.phase.is_caught_up() {
            NodePhase::Syncing
        } else {
            self.engine.phase
        }
    }

    pub(crate) fn get_status(&self, state_height: Height) -> EngineStatus {
        let (phase, height) = (self.get_phase(state_height), self.engine.height.min(state_height));
        EngineStatus { phase, height, ..self.engine.clone() }
    }
}

#[cfg(test)]
mod tests {
    use NodePhase::{Active, Halted, Recovering, Syncing};

    use super::*;

    #[test]
    fn phase_waits_only_for_the_state_of_its_transition_height() {
        let mut published = PublishedStatus::default();
        for (phase, engine_height, state_height, expected_phase) in [
            (Recovering, 27, 27, Recovering),
            (Syncing, 200, 27, Recovering),
            (Syncing, 201, 200, Syncing),
            (Active, 210, 209, Syncing),
            (Active, 212, 210, Active),
            (Syncing, 212, 212, Syncing),
            (Halted, 400, 212, Syncing),
            (Halted, 400, 400, Halted),
            (Syncing, 400, 400, Syncing),
            (Recovering, 500, 400, Recovering),
        ] {
            published.replace_status(EngineStatus {
                phase,
                height: Height(engine_height),
                ..Default::default()
            });
            let status = published.get_status(Height(state_height));
            assert_eq!((status.phase, status.height.0), (expected_phase, state_height), "at {engine_height}");
        }
    }
}
