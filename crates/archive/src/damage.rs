//! The damage that reads have found, until the archiver repairs it.

use std::io;
use std::ops::Range;

use parking_lot::Mutex;

use crate::location::build_damage_error;
use crate::{Archive, BundleId, is_unreachable};

/// Further damage is dropped. The next read of it, or the audit, finds it again.
const MAX_QUEUE_LENGTH: usize = 4096;

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Damage {
    Bundle(BundleId),
    IndexPart(IndexDamage),
}

/// A range of an object of an index run, which one location has returned intact and another has not.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct IndexDamage {
    pub path: String,
    pub range: Range<u64>,
    pub intact_location_index: usize,
    pub damaged_location_index: usize,
}

#[derive(Default)]
pub(crate) struct DamageQueue(Mutex<Vec<Damage>>);

impl DamageQueue {
    pub fn insert_damage(&self, damage: Damage) {
        let mut queue = self.0.lock();
        if queue.len() < MAX_QUEUE_LENGTH && !queue.contains(&damage) {
            queue.push(damage);
        }
    }

    pub fn get_first(&self) -> Option<Damage> {
        self.0.lock().first().cloned()
    }

    pub fn remove_damage(&self, damage: &Damage) {
        self.0.lock().retain(|queued| queued != damage);
    }
}

impl Archive {
    /// An object of a run has no digest of its own, and either copy may have further damage. So this replaces only the
    /// verified range, and what the damaged copy lacks.
    pub(crate) fn repair_index_part(&self, damage: &IndexDamage) -> io::Result<()> {
        let IndexDamage { path, range, intact_location_index, damaged_location_index } = damage;
        let (location, range) =
            (&*self.locations[*damaged_location_index], range.start as usize..range.end as usize);
        let source = self.locations[*intact_location_index].read_object(path, None)?;
        let intact_bytes =
            source.get(range.clone()).ok_or_else(|| build_damage_error(format!("{path} is truncated")))?;
        let mut bytes = match location.read_object(path, None) {
            Err(error) if is_unreachable(&error) => return Err(error),
            result => Vec::from(result.unwrap_or_default()),
        };
        bytes.extend_from_slice(source.get(bytes.len()..).unwrap_or_default());
        bytes[range].copy_from_slice(intact_bytes);
        self.store_copies([location], path, bytes.into())
    }
}
