//! The one copy of the state, and the locks through which readers, the application and commits share it.
//!
//! A commit first waits at a gate for the readers, and only then for the application, which yields within about 64
//! transactions. So a slow reader delays commits, but not the application.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use jonquil_state::{State, StateGuard};
use jonquil_types::{CertifiedHeader, Height};
use parking_lot::{RwLock, RwLockReadGuard};

/// The committed state with the header that proves it. Both change under one lock.
#[derive(Debug)]
pub struct CommittedState {
    pub state: State,
    /// `None` at height 0.
    pub certified: Option<Arc<CertifiedHeader>>,
}

/// Read access to the committed state from any thread.
#[derive(Clone, Debug)]
pub struct SharedState(Arc<Locks>);

#[derive(Debug)]
struct Locks {
    /// All but the application lock it before `committed`.
    gate: RwLock<()>,
    committed: RwLock<CommittedState>,
    /// Written under the write lock of `committed`.
    height: AtomicU64,
}

pub struct CommittedGuard<'a> {
    committed: RwLockReadGuard<'a, CommittedState>,
    _gate: RwLockReadGuard<'a, ()>,
}

pub(crate) struct ApplicationGuard<'a>(RwLockReadGuard<'a, CommittedState>);

impl SharedState {
    pub(crate) fn new(committed: CommittedState) -> Self {
        let height = committed.state.get_height().0.into();
        Self(Arc::new(Locks { gate: RwLock::default(), committed: RwLock::new(committed), height }))
    }

    /// The next commit waits for the guard, so hold it only briefly.
    pub fn read_committed(&self) -> CommittedGuard<'_> {
        let _gate = self.0.gate.read();
        CommittedGuard { committed: self.0.committed.read(), _gate }
    }

    pub(crate) fn lock_for_application(&self) -> ApplicationGuard<'_> {
        ApplicationGuard(self.0.committed.read())
    }

    /// Takes no lock. A later `read_committed` returns at least this height.
    pub fn get_height(&self) -> Height {
        Height(self.0.height.load(Ordering::Acquire))
    }

    pub(crate) fn update_committed<R>(&self, update: impl FnOnce(&mut CommittedState) -> R) -> R {
        let _gate = self.0.gate.write();
        let mut committed = self.0.committed.write();
        let result = update(&mut committed);
        self.0.height.store(committed.state.get_height().0, Ordering::Release);
        result
    }
}

impl Deref for CommittedGuard<'_> {
    type Target = CommittedState;

    fn deref(&self) -> &CommittedState {
        &self.committed
    }
}

impl StateGuard for ApplicationGuard<'_> {
    fn get_state(&self) -> &State {
        &self.0.state
    }

    fn yield_to_commit(&mut self) {
        RwLockReadGuard::bump(&mut self.0);
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    fn build_shared_state() -> SharedState {
        SharedState::new(CommittedState {
            state: State::from_entries([(b"old", b"")]).unwrap(),
            certified: None,
        })
    }

    fn replace_state(shared: &SharedState) {
        shared.update_committed(|committed| committed.state = State::from_entries([(b"new", b"")]).unwrap());
    }

    #[test]
    fn commit_that_waits_for_a_reader_does_not_block_the_application() {
        let shared = build_shared_state();
        thread::scope(|scope| {
            let reader = shared.read_committed();
            scope.spawn(|| replace_state(&shared));
            while shared.0.gate.try_read().is_some() {
                thread::yield_now();
            }
            assert!(shared.0.committed.try_read().is_some());
            shared.lock_for_application().yield_to_commit();
            assert!(reader.state.get_value(b"old").is_some());
        });
    }

    #[test]
    fn commit_runs_when_the_application_yields() {
        let shared = build_shared_state();
        thread::scope(|scope| {
            let mut application = shared.lock_for_application();
            scope.spawn(|| replace_state(&shared));
            while shared.0.committed.try_read().is_some() {
                thread::yield_now();
            }
            assert!(application.get_state().get_value(b"old").is_some());
            application.yield_to_commit();
            assert!(application.get_state().get_value(b"new").is_some());
        });
    }
}
