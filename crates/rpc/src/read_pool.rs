//! Threads that read several stored blocks at once.

use std::sync::OnceLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The threads start at the first use, with the priority of that caller.
pub struct ReadPool {
    name: &'static str,
    thread_count: usize,
    /// `None` if the process cannot start the threads.
    pool: OnceLock<Option<ThreadPool>>,
}

impl ReadPool {
    pub fn new(name: &'static str, thread_count: usize) -> Self {
        Self { name, thread_count, pool: OnceLock::new() }
    }

    /// Returns the results in the order of `items`. Blocks the thread.
    pub fn map_items<T: Sync, R: Send>(&self, items: &[T], read: impl Fn(&T) -> R + Sync) -> Vec<R> {
        let Self { name, thread_count, .. } = *self;
        let start_pool = || {
            ThreadPoolBuilder::new().num_threads(thread_count).thread_name(move |_| name.into()).build().ok()
        };
        match (items.len() > 1).then(|| self.pool.get_or_init(start_pool)) {
            Some(Some(pool)) => pool.install(|| items.par_iter().with_max_len(1).map(&read).collect()),
            _ => items.iter().map(read).collect(),
        }
    }
}
