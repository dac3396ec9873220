//! Lets a test take the place of the session of an upstream.

use super::*;

pub(crate) struct TestSession(mpsc::Receiver<Command>);

impl Upstreams {
    /// Makes the upstream at `index` active until [`Self::disconnect_test_session`].
    pub(crate) fn connect_test_session(&self, index: usize) -> TestSession {
        let ((sender, receiver), mut state) = (mpsc::channel(1024), self.members[index].state.lock());
        (state.commands, state.phase) = (Some(sender), NodePhase::Active);
        TestSession(receiver)
    }

    pub(crate) fn disconnect_test_session(&self, index: usize) {
        self.members[index].state.lock().commands = None;
    }
}

impl TestSession {
    pub(crate) fn take_submission(
        &mut self,
    ) -> Option<(Vec<OrderedTransaction>, oneshot::Sender<Admission>)> {
        let Command::Submit(transactions, reply) = self.0.try_recv().ok()? else { return None };
        Some((transactions, reply))
    }
}
