//! The events of one block by topic, and the tree that certifies them.
//!
//! The leaves partition all topics into ranges, and only the first topic of a range can have events. So one
//! leaf proves either all events of a topic or that it has none, and idle topics cost nothing.

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{MerkleTree, hash_leaf, verify_proof};
use crate::{Hash, encode_value, hash_parts};

/// The application defines the topics and the encoding of their events.
pub type EventTopic = u32;

/// Topics with events in one block. An empty topic takes several times its encoded size in memory.
const MAX_TOPIC_COUNT: u32 = 1 << 16;

/// The encoded events of each topic that has any, by ascending topic.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct BlockEvents(Vec<(EventTopic, Vec<u8>)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TopicRange {
    pub(crate) first_topic: EventTopic,
    /// Inclusive.
    last_topic: EventTopic,
    /// SHA-256 of the events of `first_topic`.
    events_hash: Hash,
}

#[derive(Clone, Debug)]
pub struct EventTree {
    pub(crate) ranges: Vec<TopicRange>,
    pub(crate) tree: MerkleTree,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EventProof {
    pub(crate) range: TopicRange,
    pub(crate) leaf_index: u32,
    pub(crate) leaf_count: u32,
    pub(crate) siblings: Vec<Hash>,
}

impl TopicRange {
    fn compute_leaf(&self) -> Hash {
        hash_leaf([&encode_value(self), &[]])
    }
}

impl BorshDeserialize for BlockEvents {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let topic_count = u32::deserialize_reader(reader)?;
        if topic_count > MAX_TOPIC_COUNT {
            return Err(io::Error::other(format!(
                "{topic_count} topics exceed the limit of {MAX_TOPIC_COUNT}"
            )));
        }
        (0..topic_count)
            .map(|_| BorshDeserialize::deserialize_reader(reader))
            .collect::<Result<_, _>>()
            .map(Self)
    }
}

impl BlockEvents {
    /// # Panics
    /// Unless `topic` is greater than those pushed before.
    pub fn push_topic(&mut self, topic: EventTopic, events: Vec<u8>) {
        assert!(self.0.last().is_none_or(|(last, _)| *last < topic), "topic {topic} is out of order");
        self.0.push((topic, events));
    }

    /// Returns no bytes for a topic without events.
    pub fn get_events(&self, topic: EventTopic) -> &[u8] {
        self.0.binary_search_by_key(&topic, |(topic, _)| *topic).map_or(&[], |index| &self.0[index].1)
    }

    /// Returns the topics that have events, in ascending order.
    pub fn iter_topics(&self) -> impl Iterator<Item = (EventTopic, &[u8])> {
        self.0.iter().map(|(topic, events)| (*topic, events.as_slice()))
    }

    /// Returns `None` unless the topics ascend, as they do unless `self` was decoded from untrusted bytes.
    pub fn compute_root(&self) -> Option<Hash> {
        self.0.is_sorted_by(|left, right| left.0 < right.0).then(|| self.build_tree().get_root())
    }

    pub fn build_tree(&self) -> EventTree {
        EventTree::new(0..=EventTopic::MAX, self.iter_topics())
    }
}

impl EventTree {
    /// Builds the leaves that partition `span`, which has the ascending `topics`.
    pub(crate) fn new<'a>(
        span: RangeInclusive<EventTopic>,
        topics: impl Iterator<Item = (EventTopic, &'a [u8])>,
    ) -> Self {
        let mut topics = topics.peekable();
        let has_first_topic = topics.peek().is_some_and(|(topic, _)| topic == span.start());
        let padding = (!has_first_topic).then_some((*span.start(), [].as_slice()));
        let mut ranges: Vec<TopicRange> = Vec::with_capacity(topics.size_hint().0 + 1);
        for (first_topic, events) in padding.into_iter().chain(topics) {
            if let Some(previous) = ranges.last_mut() {
                previous.last_topic = first_topic.wrapping_sub(1);
            }
            let events_hash = hash_parts(&[events]);
            ranges.push(TopicRange { first_topic, last_topic: *span.end(), events_hash });
        }
        EventTree { tree: MerkleTree::new(ranges.iter().map(TopicRange::compute_leaf).collect()), ranges }
    }

    pub fn get_root(&self) -> Hash {
        self.tree.get_root()
    }

    /// Proves the result of [`BlockEvents::get_events`], also if it is empty.
    pub fn build_proof(&self, topic: EventTopic) -> EventProof {
        let index = self.ranges[1..].partition_point(|range| range.first_topic <= topic);
        EventProof {
            range: self.ranges[index],
            leaf_index: index as u32,
            leaf_count: self.ranges.len() as u32,
            siblings: self.tree.build_proof(&[index]).expect("the index is that of a leaf"),
        }
    }
}

impl EventProof {
    /// Whether `events` are exactly the events of `topic` in the block with `events_root`.
    pub fn verify_events(&self, events_root: Hash, topic: EventTopic, events: &[u8]) -> bool {
        let TopicRange { first_topic, last_topic, events_hash } = self.range;
        let matches_range = if topic == first_topic {
            hash_parts(&[events]) == events_hash
        } else {
            events.is_empty() && (first_topic..=last_topic).contains(&topic)
        };
        let leaves = vec![(self.leaf_index as usize, self.range.compute_leaf())];
        matches_range && verify_proof(events_root, self.leaf_count as usize, leaves, &self.siblings)
    }
}
