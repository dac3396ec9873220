//! The methods through which a node or the simulator drives a [`ByzantineEngine`].

use std::sync::atomic::Ordering;

use jonquil_engine::{Action, Engine, Event};
use jonquil_node::{Protocol, ResponseFilter};
use jonquil_types::{EngineStatus, MonotonicTime, NodePhase, Now};

use super::{ByzantineEngine, TICK_INTERVAL};

impl Protocol for ByzantineEngine {
    fn handle_event(&mut self, event: Event, now: Now) {
        self.now = now;
        if let Some(event) = self.intercept_event(event) {
            self.run_engine(event);
        }
        if self.next_tick_at <= now.monotonic && self.engine.get_phase() != NodePhase::Recovering {
            self.next_tick_at = now.monotonic + TICK_INTERVAL;
            self.run_behaviors(Self::handle_tick);
        }
        let due = self.delayed_actions.extract_if(..=now.monotonic, |_, _| true);
        self.actions.extend(due.flat_map(|(_, actions)| actions));
    }

    fn drain_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    /// The engine's own timers are shorter than `TICK_INTERVAL`, so the tick needs none.
    fn get_next_deadline(&self) -> MonotonicTime {
        self.delayed_actions.keys().take(1).copied().fold(self.engine.get_next_deadline(), Ord::min)
    }

    fn get_engine(&self) -> &Engine {
        &self.engine
    }

    /// Adds the counter `faults_injected` to the engine's status.
    fn get_status(&self) -> EngineStatus {
        let mut status = self.engine.get_status();
        status.counters.insert("faults_injected".into(), self.fault_counter.0.load(Ordering::Relaxed));
        status
    }

    fn create_response_filter(&self) -> ResponseFilter {
        let mut corrupter = self.corrupter.clone();
        Box::new(move |response| corrupter.corrupt_response(response))
    }
}
