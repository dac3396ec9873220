//! Messages that arrived before their height entered the window, with a quota per sender.

use std::collections::{BTreeMap, VecDeque};

use jonquil_types::{Height, ValidatorIndex};

use crate::Message;

/// Messages are kept for heights within this many windows of the highest certificate. Sync covers older ones.
pub(crate) const MAX_DEFERRED_WINDOWS: u64 = 3;
/// Beyond either limit a sender's oldest message is dropped; certificates and pulls make up for it. A relay sends
/// about five messages per height.
const MAX_MESSAGES_PER_SENDER: usize = 128;
const MAX_BYTES_PER_SENDER: usize = 2 << 20;

struct Entry {
    height: Height,
    byte_count: usize,
    message: Message,
}

#[derive(Default)]
pub(crate) struct FutureMessages {
    queues: BTreeMap<ValidatorIndex, VecDeque<Entry>>,
}

impl FutureMessages {
    pub(crate) fn push_message(&mut self, from: ValidatorIndex, height: Height, message: Message) {
        let byte_count = borsh::object_length(&message).unwrap_or(usize::MAX);
        if byte_count > MAX_BYTES_PER_SENDER {
            return;
        }
        let queue = self.queues.entry(from).or_default();
        queue.push_back(Entry { height, byte_count, message });
        while queue.len() > MAX_MESSAGES_PER_SENDER
            || queue.iter().map(|entry| entry.byte_count).sum::<usize>() > MAX_BYTES_PER_SENDER
        {
            queue.pop_front();
        }
    }

    /// Removes and returns the messages that were pushed with a height up to `height`.
    pub(crate) fn take_due_messages(&mut self, height: Height) -> Vec<(ValidatorIndex, Message)> {
        let mut due_messages = Vec::new();
        self.queues.retain(|from, queue| {
            let (due, later): (VecDeque<_>, _) = queue.drain(..).partition(|entry| entry.height <= height);
            due_messages.extend(due.into_iter().map(|entry| (*from, entry.message)));
            *queue = later;
            !queue.is_empty()
        });
        due_messages
    }
}
