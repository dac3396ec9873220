//! A value that one thread changes and others read. The writer's own reads take no lock.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard};

pub struct Writer<T> {
    value: Arc<T>,
    reader: Reader<T>,
}

/// The lock holds the only other reference to the value, except during [`Writer::update_value`].
pub struct Reader<T>(Arc<RwLock<Option<Arc<T>>>>);

impl<T> Writer<T> {
    pub fn new(value: T) -> Self {
        let value = Arc::new(value);
        Self { reader: Reader(Arc::new(RwLock::new(Some(value.clone())))), value }
    }

    pub fn create_reader(&self) -> Reader<T> {
        self.reader.clone()
    }

    /// Waits for the readers, and blocks them until `update` returns.
    pub fn update_value(&mut self, update: impl FnOnce(&mut T)) {
        let mut shared = self.reader.0.write();
        *shared = None;
        update(Arc::get_mut(&mut self.value).expect("no reader clones the value"));
        *shared = Some(self.value.clone());
    }
}

impl<T> Deref for Writer<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Reader<T> {
    /// A thread that calls this again while it holds the result can deadlock with the writer.
    pub fn lock_value(&self) -> impl Deref<Target = T> {
        RwLockReadGuard::map(self.0.read(), |value| value.as_deref().expect("the writer has panicked"))
    }
}

impl<T> Clone for Reader<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
