//! A value that a forked process must not drop.

use std::ops::Deref;

/// Leaks its value in a forked process. A drop there would wake the parent's tasks, and wait forever for a lock of
/// their runtime that another thread held at the time of the fork.
pub struct ProcessLocal<T> {
    /// `None` only during the drop.
    value: Option<T>,
    process_id: u32,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self { value: Some(value), process_id: std::process::id() }
    }

    /// Returns `None` in a forked process.
    pub fn get_local(&self) -> Option<&T> {
        self.value.as_ref().filter(|_| self.process_id == std::process::id())
    }
}

impl<T> Deref for ProcessLocal<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("only the drop takes the value")
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.get_local().is_none() {
            std::mem::forget(self.value.take());
        }
    }
}
