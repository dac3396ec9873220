//! A `BTreeMap` that allocates nothing for its first item. Most signers have one unresolved transaction at a time.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

pub(crate) struct SmallMap<K, V> {
    /// It is `Some` only while `tree` is empty.
    single: Option<(K, V)>,
    tree: BTreeMap<K, V>,
}

impl<K, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self { single: None, tree: BTreeMap::new() }
    }
}

impl<K: Ord, V> SmallMap<K, V> {
    pub fn insert(&mut self, key: K, value: V) {
        if self.is_empty() {
            self.single = Some((key, value));
        } else {
            self.tree.extend(self.single.take());
            self.tree.insert(key, value);
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.single.take_if(|item| item.0 == *key).map(|item| item.1).or_else(|| self.tree.remove(key))
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.single.as_ref().filter(|item| item.0 == *key).map(|item| &item.1).or_else(|| self.tree.get(key))
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let single = self.single.as_mut().filter(|item| item.0 == *key);
        single.map(|item| &mut item.1).or_else(|| self.tree.get_mut(key))
    }

    pub fn range(&self, keys: impl RangeBounds<K>) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone {
        let single = self.single.as_ref().filter(|item| keys.contains(&item.0));
        single.map(|(key, value)| (key, value)).into_iter().chain(self.tree.range(keys))
    }

    pub fn first_key(&self) -> Option<&K> {
        self.range(..).next().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> {
        self.range(..).map(|(_, value)| value)
    }

    pub fn len(&self) -> usize {
        usize::from(self.single.is_some()) + self.tree.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}
