//! What the engine thread drives.

use jonquil_engine::{Action, Engine, Event, IngressWorker, SyncResponse};
use jonquil_types::{EngineStatus, MonotonicTime, NodePhase, Now};

pub type ResponseFilter = Box<dyn FnMut(SyncResponse) -> SyncResponse + Send>;

/// The methods of [`Engine`]. A test binary implements it with a wrapper that rewrites the engine's
/// events and actions, so that the node itself needs no fault switch.
pub trait Protocol: Send + 'static {
    fn handle_event(&mut self, event: Event, now: Now);
    fn drain_actions(&mut self) -> Vec<Action>;
    /// Returns the wrapped engine, which answers the queries that a wrapper does not override.
    fn get_engine(&self) -> &Engine;

    fn get_next_deadline(&self) -> MonotonicTime {
        self.get_engine().get_next_deadline()
    }

    fn get_phase(&self) -> NodePhase {
        self.get_engine().get_phase()
    }

    fn get_status(&self) -> EngineStatus {
        self.get_engine().get_status()
    }

    /// As [`Engine::detach_ingress`]. A wrapper keeps the ingress, so that it also sees its events and actions.
    fn detach_ingress(&mut self) -> Option<IngressWorker> {
        None
    }

    /// Returns the function through which the serving thread passes its answers to `Action::Serve`.
    fn create_response_filter(&self) -> ResponseFilter {
        Box::new(|response| response)
    }
}

impl Protocol for Engine {
    fn handle_event(&mut self, event: Event, now: Now) {
        Engine::handle_event(self, event, now);
    }

    fn drain_actions(&mut self) -> Vec<Action> {
        Engine::drain_actions(self)
    }

    fn get_engine(&self) -> &Engine {
        self
    }

    fn detach_ingress(&mut self) -> Option<IngressWorker> {
        Engine::detach_ingress(self)
    }
}
