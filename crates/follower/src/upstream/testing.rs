//! Lets a test or the simulator replace the session of an upstream.

use jonquil_types::Genesis;

use super::*;

pub struct TestSession(mpsc::Receiver<Command>);

impl Upstreams {
    /// The sessions never run, so an upstream is connected only by [`Self::connect_test_session`].
    pub fn build_disconnected(genesis: &Genesis, upstream_count: usize) -> Arc<Self> {
        let (committee, addresses) = (genesis.to_committee(), vec![String::new(); upstream_count]);
        let verifier = Arc::new(Verifier::new(committee.clone()));
        let runtime =
            tokio::runtime::Builder::new_current_thread().build().expect("the runtime needs no resource");
        let (upstreams, _) = Self::start_sessions(
            &addresses,
            None,
            committee,
            verifier,
            genesis.block_interval,
            runtime.handle(),
        );
        runtime.shutdown_background();
        upstreams
    }

    /// Makes the upstream at `index` active until [`Self::disconnect_test_session`].
    pub fn connect_test_session(&self, index: usize) -> TestSession {
        let ((sender, receiver), mut state) = (mpsc::channel(1024), self.members[index].state.lock());
        (state.commands, state.phase) = (Some(sender), NodePhase::Active);
        TestSession(receiver)
    }

    pub fn disconnect_test_session(&self, index: usize) {
        self.members[index].state.lock().commands = None;
    }
}

impl TestSession {
    pub fn take_submission(&mut self) -> Option<(Vec<ForwardedTransaction>, oneshot::Sender<Admission>)> {
        let Command::Submit(transactions, reply) = self.0.try_recv().ok()? else { return None };
        Some((transactions, reply))
    }
}
