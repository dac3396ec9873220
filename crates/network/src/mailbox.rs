//! The hand-off to an event loop: one lock and at most one wake-up per batch of commands.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::{Channel, FrameOrder, ValidatorIndex};
use parking_lot::Mutex;

use crate::NetworkCounters;
use crate::connection::Connection;

/// Frames are dropped and counted while an event loop is this far behind.
const MAX_MAILBOX_COMMANDS: usize = 65_536;

pub(crate) enum Command {
    Send {
        to: Vec<ValidatorIndex>,
        order: FrameOrder,
        frame: Bytes,
        queued_at: Instant,
    },
    /// Replaces the connection to `peer`, or closes it with `None`.
    SetConnection {
        peer: ValidatorIndex,
        connection: Option<Box<Connection>>,
        emulated_delay: Duration,
    },
    /// The inbound quota of the peer has capacity again, or its first unread datagram has arrived.
    ResumeReading(ValidatorIndex),
    Stop,
}

pub(crate) struct Mailbox {
    commands: Mutex<Vec<Command>>,
    waker: mio::Waker,
}

/// Collects frames and hands them to the network threads in one step.
pub struct FrameSender {
    mailboxes: [Arc<Mailbox>; 2],
    batches: [Vec<Command>; 2],
    counters: Arc<NetworkCounters>,
}

impl Mailbox {
    pub(crate) fn new(waker: mio::Waker) -> Self {
        Self { commands: Mutex::default(), waker }
    }

    pub(crate) fn post_command(&self, command: Command) {
        self.post_commands([command]);
    }

    fn post_commands(&self, new_commands: impl IntoIterator<Item = Command>) {
        let mut commands = self.commands.lock();
        let needs_wake_up = commands.is_empty();
        commands.extend(new_commands);
        drop(commands);
        if needs_wake_up {
            self.waker.wake().expect("writing to an open eventfd cannot fail");
        }
    }

    /// Exchanges the pending commands for `empty_buffer`, so that both allocations are reused.
    pub(crate) fn swap_commands(&self, empty_buffer: &mut Vec<Command>) {
        std::mem::swap(&mut *self.commands.lock(), empty_buffer);
    }
}

impl FrameSender {
    pub(crate) fn new(mailboxes: [Arc<Mailbox>; 2], counters: Arc<NetworkCounters>) -> Self {
        Self { mailboxes, batches: Default::default(), counters }
    }

    /// All recipients share `frame`, which must hold 1 to `MAX_MESSAGE_BYTES` bytes. Nothing is
    /// sent before [`Self::flush_frames`].
    pub fn queue_frame(
        &mut self,
        to: Vec<ValidatorIndex>,
        channel: Channel,
        order: FrameOrder,
        frame: Bytes,
    ) {
        if !(1..=MAX_MESSAGE_BYTES).contains(&frame.len()) {
            tracing::error!("dropped a frame of {} bytes; expected 1 to {MAX_MESSAGE_BYTES}", frame.len());
            return self.counters.dropped_frames.add_count(to.len());
        }
        self.batches[channel as usize].push(Command::Send { to, order, frame, queued_at: Instant::now() });
    }

    /// Never blocks on a socket.
    pub fn flush_frames(&mut self) {
        for (mailbox, batch) in self.mailboxes.iter().zip(&mut self.batches) {
            if batch.is_empty() {
                continue;
            }
            if mailbox.commands.lock().len() < MAX_MAILBOX_COMMANDS {
                mailbox.post_commands(batch.drain(..));
            } else {
                self.counters.dropped_frames.add_count(batch.drain(..).count());
            }
        }
    }
}
