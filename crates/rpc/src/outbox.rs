//! The messages that wait for the socket of one WebSocket.

use std::collections::VecDeque;

use parking_lot::Mutex;
use soketto::base::OpCode;
use tokio::sync::Notify;

use crate::limits::MAX_READ_BACKLOG_BYTES;
use crate::message::Message;

/// One socket write takes messages until it has this many bytes.
const WRITE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Submissions, confirmations and status calls, which never wait for `Normal` work.
    High,
    /// Reads and streams.
    Normal,
}

pub struct Frame {
    pub opcode: OpCode,
    pub message: Message,
}

#[derive(Default)]
pub struct Outbox {
    state: Mutex<State>,
    push_signal: Notify,
    write_signal: Notify,
    /// Makes the reads and the streams of a connection with a backlog take turns.
    capacity_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The queues are indexed by [`Priority`].
    queues: [Queue; 2],
    is_closed: bool,
    close_reason: Option<&'static str>,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Frame>,
    queued_bytes: usize,
    writing_bytes: usize,
}

impl Outbox {
    /// Never waits. The message is dropped if the outbox is closed.
    pub fn push_frame(&self, priority: Priority, frame: Frame) {
        let mut state = self.state.lock();
        if !state.is_closed {
            let queue = &mut state.queues[priority as usize];
            queue.queued_bytes += frame.message.get_size();
            queue.frames.push_back(frame);
        }
        drop(state);
        self.push_signal.notify_one();
    }

    pub fn push_message(&self, priority: Priority, message: Message) {
        self.push_frame(priority, Frame { opcode: OpCode::Text, message });
    }

    /// The connection ends once the queued messages are written. Returns false if it was already closed.
    pub fn close_queues(&self) -> bool {
        let was_closed = std::mem::replace(&mut self.state.lock().is_closed, true);
        self.push_signal.notify_one();
        !was_closed
    }

    /// As [`Self::close_queues`]. The close frame has `reason`, which must be below 124 bytes.
    pub fn close_with_reason(&self, reason: &'static str) {
        self.state.lock().close_reason = Some(reason);
        self.close_queues();
    }

    pub fn get_close_reason(&self) -> Option<&'static str> {
        self.state.lock().close_reason
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    pub fn get_unsent_bytes(&self, priority: Priority) -> usize {
        let queue = &self.state.lock().queues[priority as usize];
        queue.queued_bytes + queue.writing_bytes
    }

    /// Waits until the client has read enough for a further `Normal` message to be built.
    pub async fn wait_for_capacity(&self) {
        let _guard = self.capacity_lock.lock().await;
        while self.get_unsent_bytes(Priority::Normal) > MAX_READ_BACKLOG_BYTES {
            self.write_signal.notified().await;
        }
    }

    /// Waits for the frames of the next write; those of the previous call must be written. Returns `None` at the end.
    pub async fn take_frames(&self) -> Option<Vec<Frame>> {
        loop {
            let (frames, is_closed) = {
                let mut state = self.state.lock();
                (state.pop_frames(), state.is_closed)
            };
            self.write_signal.notify_one();
            if !frames.is_empty() {
                return Some(frames);
            } else if is_closed {
                return None;
            }
            self.push_signal.notified().await;
        }
    }
}

impl State {
    fn pop_frames(&mut self) -> Vec<Frame> {
        let (mut frames, mut byte_count) = (Vec::new(), 0);
        for queue in &mut self.queues {
            queue.writing_bytes = 0;
            while byte_count + queue.writing_bytes < WRITE_BYTES
                && let Some(frame) = queue.frames.pop_front()
            {
                queue.writing_bytes += frame.message.get_size();
                frames.push(frame);
            }
            queue.queued_bytes -= queue.writing_bytes;
            byte_count += queue.writing_bytes;
            // Only queued frames are charged, so the capacity of a past backlog must not remain.
            queue.frames.shrink_to(4 * (queue.frames.len() + 1).next_power_of_two());
        }
        frames
    }
}
