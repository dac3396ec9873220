//! A frame is a 32-bit little-endian length and that many bytes. An empty frame is a heartbeat. Any other starts with
//! an optional frame number in Borsh, by which the receiver recognizes what has already arrived as datagrams.

use std::collections::VecDeque;
use std::io;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jonquil_types::limits::MAX_MESSAGE_BYTES;

const HEADER_BYTES: usize = 4;
/// A message and its number.
pub const MAX_FRAME_BYTES: usize = MAX_MESSAGE_BYTES + 9;
/// Memory of one queued frame beside its content.
const QUEUE_ENTRY_BYTES: usize = size_of::<QueuedFrame>();
/// Entries that an empty queue keeps allocated.
const IDLE_QUEUE_CAPACITY: usize = 8;
/// Votes and certificates are at most this large.
const MAX_SMALL_FRAME_BYTES: usize = 64 << 10;

/// Splits a byte stream into frames. It holds no memory between frames, and its buffer grows with
/// the bytes received, never with the announced length.
#[derive(Default)]
pub struct FrameDecoder {
    /// The start of an incomplete frame, including its header.
    partial_frame: Vec<u8>,
}

struct QueuedFrame {
    due_at: Instant,
    number: Option<u64>,
    /// As in `FrameOrder::Replaceable`.
    replacement_key: Option<u8>,
    frame: Bytes,
}

/// Frames that wait for the socket.
#[derive(Default)]
pub(crate) struct SendQueue {
    frames: VecDeque<QueuedFrame>,
    /// Bytes of the first frame's content that have been taken, once its length and number have been.
    taken_bytes: Option<usize>,
    queued_bytes: usize,
    /// The part of `queued_bytes` that small frames take.
    small_frame_bytes: usize,
}

/// Returns the encoded size of the frame that starts `bytes`, or of a header if that is incomplete.
fn get_encoded_size(bytes: &[u8]) -> io::Result<usize> {
    let length = bytes.first_chunk().map_or(0, |header| u32::from_le_bytes(*header)) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("frame of {length} bytes exceeds {MAX_FRAME_BYTES} bytes")));
    }
    Ok(HEADER_BYTES + length)
}

/// Appends what precedes the `content_bytes` of a frame.
fn encode_prefix(number: Option<u64>, content_bytes: usize, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(&[0; HEADER_BYTES]);
    if content_bytes > 0 {
        number.serialize(output).expect("writing to a Vec cannot fail");
        let length = output.len() - start - HEADER_BYTES + content_bytes;
        output[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    }
}

/// Returns the number and the content of a frame, or `None` for a heartbeat or a malformed number.
pub(crate) fn split_frame(mut frame: &[u8]) -> Option<(Option<u64>, &[u8])> {
    (!frame.is_empty()).then(|| Some((BorshDeserialize::deserialize(&mut frame).ok()?, frame)))?
}

pub(crate) fn is_small_frame(frame: &[u8]) -> bool {
    frame.len() <= MAX_SMALL_FRAME_BYTES
}

impl FrameDecoder {
    pub(crate) fn get_incomplete_bytes(&self) -> usize {
        self.partial_frame.len()
    }

    /// Calls `handle_frame` for each frame that `input` completes; without a copy if it lies inside `input`.
    pub fn decode_frames(&mut self, mut input: &[u8], mut handle_frame: impl FnMut(&[u8])) -> io::Result<()> {
        while !input.is_empty() {
            if self.partial_frame.is_empty()
                && let Some((encoded, rest)) = input.split_at_checked(get_encoded_size(input)?)
            {
                handle_frame(&encoded[HEADER_BYTES..]);
                input = rest;
                continue;
            }
            let missing_bytes = get_encoded_size(&self.partial_frame)? - self.partial_frame.len();
            let (continuation, rest) = input.split_at(missing_bytes.min(input.len()));
            self.partial_frame.extend_from_slice(continuation);
            input = rest;
            if self.partial_frame.len() == get_encoded_size(&self.partial_frame)? {
                handle_frame(&std::mem::take(&mut self.partial_frame)[HEADER_BYTES..]);
            }
        }
        Ok(())
    }
}

impl SendQueue {
    pub(crate) fn push_frame(
        &mut self,
        due_at: Instant,
        number: Option<u64>,
        replacement_key: Option<u8>,
        frame: Bytes,
    ) {
        self.queued_bytes += frame.len() + QUEUE_ENTRY_BYTES;
        if is_small_frame(&frame) {
            self.small_frame_bytes += frame.len() + QUEUE_ENTRY_BYTES;
        }
        self.frames.push_back(QueuedFrame { due_at, number, replacement_key, frame });
    }

    /// Removes the oldest frame with `replacement_key` that was due before `now` and is not partly written. Returns
    /// whether there was one.
    pub(crate) fn remove_overdue_frame(&mut self, replacement_key: u8, now: Instant) -> bool {
        let mut frames = self.frames.iter().enumerate().skip(self.taken_bytes.is_some().into());
        let found =
            frames.find(|(_, queued)| queued.replacement_key == Some(replacement_key) && queued.due_at < now);
        found.map(|(index, _)| index).map(|index| self.remove_frame(index)).is_some()
    }

    fn remove_frame(&mut self, index: usize) {
        let Some(QueuedFrame { frame, .. }) = self.frames.remove(index) else { return };
        self.queued_bytes -= frame.len() + QUEUE_ENTRY_BYTES;
        if is_small_frame(&frame) {
            self.small_frame_bytes -= frame.len() + QUEUE_ENTRY_BYTES;
        }
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(crate) fn get_small_frame_bytes(&self) -> usize {
        self.small_frame_bytes
    }

    pub(crate) fn get_next_due_time(&self) -> Option<Instant> {
        self.frames.front().map(|queued| queued.due_at)
    }

    /// Appends the encoding of the frames due by `now` to `output`, until that holds `max_bytes`.
    /// Returns the number of frames completed.
    pub(crate) fn encode_frames(&mut self, now: Instant, max_bytes: usize, output: &mut Vec<u8>) -> usize {
        let mut frame_count = 0;
        while let Some(QueuedFrame { due_at, number, frame, .. }) = self.frames.front()
            && *due_at <= now
            && output.len() < max_bytes
        {
            let taken_bytes = self.taken_bytes.get_or_insert_with(|| {
                encode_prefix(*number, frame.len(), output);
                0
            });
            let rest = &frame[*taken_bytes..];
            let byte_count = rest.len().min(max_bytes.saturating_sub(output.len()));
            output.extend_from_slice(&rest[..byte_count]);
            *taken_bytes += byte_count;
            if byte_count == rest.len() {
                self.taken_bytes = None;
                self.remove_frame(0);
                frame_count += 1;
            }
        }
        frame_count
    }

    pub(crate) fn release_idle_memory(&mut self) {
        if self.frames.is_empty() {
            self.frames.shrink_to(IDLE_QUEUE_CAPACITY);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn frames_survive_any_split_of_the_stream() {
        let mut random = StdRng::seed_from_u64(1);
        let now = Instant::now();
        for _ in 0..2_000 {
            let build_frame = |_| (0..random.random_range(0..40)).map(|_| random.random()).collect();
            let expected: Vec<Vec<u8>> = (0..10).map(build_frame).collect();
            let mut queue = SendQueue::default();
            let get_number = |frame: &[u8]| frame.get(20).map(|byte| u64::from(*byte));
            expected
                .iter()
                .for_each(|frame| queue.push_frame(now, get_number(frame), None, frame.clone().into()));
            let (mut stream, mut frame_count) = (Vec::new(), 0);
            while queue.get_next_due_time().is_some() {
                frame_count +=
                    queue.encode_frames(now, stream.len() + random.random_range(1..60), &mut stream);
            }
            let (mut decoder, mut decoded) = (FrameDecoder::default(), Vec::new());
            for chunk in stream.chunks(random.random_range(1..60)) {
                let record_frame = |frame: &[u8]| {
                    let (number, content) = split_frame(frame).unwrap_or_default();
                    assert_eq!(number, get_number(content));
                    decoded.push(content.to_vec());
                };
                decoder.decode_frames(chunk, record_frame).unwrap();
            }
            assert_eq!(decoded, expected);
            assert_eq!((frame_count, queue.get_queued_bytes(), decoder.partial_frame.capacity()), (10, 0, 0));
        }
    }

    #[test]
    fn announced_length_is_limited_and_allocates_nothing() {
        let mut decoder = FrameDecoder::default();
        let header = (MAX_FRAME_BYTES as u32).to_le_bytes();
        decoder.decode_frames(&[&header[..], &[7; 10]].concat(), |_| panic!("incomplete frame")).unwrap();
        assert!(decoder.partial_frame.capacity() < 64);

        let header = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
        let error =
            FrameDecoder::default().decode_frames(&header, |_| panic!("oversized frame")).unwrap_err();
        assert!(error.to_string().contains("exceeds"));
    }

    #[test]
    fn replacement_spares_frames_that_are_partly_written_not_due_or_of_another_key() {
        let (start, mut queue, mut output) = (Instant::now(), SendQueue::default(), Vec::new());
        let [now, later] = [1, 2].map(|seconds| start + Duration::from_secs(seconds));
        for (due_at, key, content) in [(start, 0, "aa"), (start, 1, "b"), (start, 0, "c"), (later, 0, "d")] {
            queue.push_frame(due_at, None, Some(key), Bytes::from_static(content.as_bytes()));
        }
        queue.encode_frames(now, 6, &mut output);
        assert_eq!([(); 2].map(|()| queue.remove_overdue_frame(0, now)), [true, false]);
        queue.encode_frames(later, 100, &mut output);
        assert_eq!(output, b"\x03\0\0\0\0aa\x02\0\0\0\0b\x02\0\0\0\0d");
        assert_eq!((queue.get_queued_bytes(), queue.get_small_frame_bytes()), (0, 0));
    }

    #[test]
    fn frame_is_not_encoded_before_it_is_due() {
        let (now, mut queue, mut output) = (Instant::now(), SendQueue::default(), Vec::new());
        let due_at = now + Duration::from_millis(1);
        queue.push_frame(due_at, None, None, Bytes::from_static(b"x"));
        assert_eq!(queue.encode_frames(now, 100, &mut output), 0);
        assert_eq!(queue.encode_frames(due_at, 100, &mut output), 1);
        assert_eq!(output, b"\x02\0\0\0\0x");
    }
}
