//! Cuts a frame into shards with Reed-Solomon parity, and reassembles it from any sufficient subset.
//!
//! Each link has its own [`Reassembler`], so false shards can spoil only the frames of their sender.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Instant;

use super::DecodingBudget;
use super::packet::{MAX_PACKET_BYTES, SHARD_OVERHEAD_BYTES, ShardPosition};

/// Twice the largest gossip batch. Larger frames use TCP.
pub(super) const MAX_CODED_FRAME_BYTES: usize = 512 << 10;
pub(super) const MAX_SHARD_BYTES: usize = MAX_PACKET_BYTES - SHARD_OVERHEAD_BYTES;
/// The longest burst of loss for which a sender adds parity.
pub(super) const MAX_BURST_LENGTH: usize = 8;
/// Limits of one link's incomplete frames. The frame with the lowest number is dropped, and later arrives over TCP.
pub(super) const MAX_INCOMPLETE_BYTES: usize = 1 << 20;
const MAX_INCOMPLETE_FRAMES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Layout {
    pub(super) frame_bytes: usize,
    data_count: usize,
    pub(super) parity_count: usize,
    shard_bytes: usize,
}

pub(super) struct Reassembler {
    frames: BTreeMap<u64, IncompleteFrame>,
    incomplete_bytes: usize,
    decoding_budget: DecodingBudget,
}

struct IncompleteFrame {
    layout: Layout,
    shards: BTreeMap<usize, Vec<u8>>,
}

pub(super) struct CompleteFrame {
    pub(super) bytes: Vec<u8>,
    /// Whether parity has replaced a data shard.
    pub(super) is_recovered: bool,
}

impl Layout {
    /// `k` data shards get `1 + ceil(k / 10)` parity shards, and at least `burst_length`.
    pub(super) fn new(frame_bytes: usize, burst_length: usize) -> Option<Self> {
        let data_count = frame_bytes.div_ceil(MAX_SHARD_BYTES);
        (1..=MAX_CODED_FRAME_BYTES).contains(&frame_bytes).then(|| Self {
            frame_bytes,
            data_count,
            parity_count: (1 + data_count.div_ceil(10)).max(burst_length.min(MAX_BURST_LENGTH)),
            shard_bytes: frame_bytes.div_ceil(data_count).next_multiple_of(2),
        })
    }

    pub(super) fn get_packet_bytes(&self) -> usize {
        self.shard_bytes + SHARD_OVERHEAD_BYTES
    }

    pub(super) fn get_wire_bytes(&self) -> usize {
        self.get_shard_count() * self.get_packet_bytes()
    }

    fn get_shard_count(&self) -> usize {
        self.data_count + self.parity_count
    }

    pub(super) fn encode_shards<'a>(&self, frame: &'a [u8]) -> Vec<Cow<'a, [u8]>> {
        let mut shards: Vec<_> = frame.chunks(self.shard_bytes).map(Cow::Borrowed).collect();
        if let Some(last) = shards.last_mut().filter(|last| last.len() < self.shard_bytes) {
            last.to_mut().resize(self.shard_bytes, 0);
        }
        if self.data_count == 1 {
            return vec![shards.remove(0); self.get_shard_count()];
        }
        let parity = reed_solomon_simd::encode(self.data_count, self.parity_count, &shards);
        shards.extend(parity.expect("every layout is supported").into_iter().map(Cow::Owned));
        shards
    }
}

impl Reassembler {
    pub(super) fn new(decoding_budget: DecodingBudget) -> Self {
        Self { frames: BTreeMap::new(), incomplete_bytes: 0, decoding_budget }
    }

    pub(super) fn get_incomplete_bytes(&self) -> usize {
        self.incomplete_bytes
    }

    /// Ignores a shard that contradicts its own `position` or the earlier shards of its frame.
    pub(super) fn insert_shard(
        &mut self,
        position: ShardPosition,
        shard: &[u8],
        now: Instant,
    ) -> Option<CompleteFrame> {
        let (index, parity_count) = (usize::from(position.index), usize::from(position.parity_count));
        let layout = Layout::new(position.frame_bytes as usize, parity_count).filter(|layout| {
            (layout.parity_count, layout.shard_bytes) == (parity_count, shard.len())
                && index < layout.get_shard_count()
        })?;
        if layout.data_count == 1 {
            return Some(CompleteFrame {
                bytes: shard[..layout.frame_bytes].to_vec(),
                is_recovered: index > 0,
            });
        }
        let frame = (self.frames.entry(position.frame_number))
            .or_insert_with(|| IncompleteFrame { layout, shards: BTreeMap::new() });
        if frame.layout != layout || frame.shards.insert(index, shard.to_vec()).is_some() {
            return None;
        }
        self.incomplete_bytes += shard.len();
        if frame.shards.len() >= layout.data_count {
            let received_parity_count = frame.shards.range(layout.data_count..).count();
            let needs_decoding = frame.shards.len() - received_parity_count < layout.data_count;
            if !needs_decoding || self.decoding_budget.take_token(now) {
                return self.remove_frame(position.frame_number)?.assemble_frame(needs_decoding);
            }
        }
        while self.incomplete_bytes > MAX_INCOMPLETE_BYTES || self.frames.len() > MAX_INCOMPLETE_FRAMES {
            self.discard_frame(*self.frames.first_key_value()?.0);
        }
        None
    }

    pub(super) fn discard_frame(&mut self, frame_number: u64) {
        self.remove_frame(frame_number);
    }

    fn remove_frame(&mut self, frame_number: u64) -> Option<IncompleteFrame> {
        let frame = self.frames.remove(&frame_number)?;
        self.incomplete_bytes -= frame.shards.len() * frame.layout.shard_bytes;
        Some(frame)
    }
}

impl IncompleteFrame {
    fn assemble_frame(mut self, needs_decoding: bool) -> Option<CompleteFrame> {
        let Layout { frame_bytes, data_count, parity_count, shard_bytes } = self.layout;
        let parity = self.shards.split_off(&data_count);
        if needs_decoding {
            let data = self.shards.iter().map(|(index, shard)| (*index, shard));
            let parity = parity.iter().map(|(index, shard)| (index - data_count, shard));
            self.shards.extend(reed_solomon_simd::decode(data_count, parity_count, data, parity).ok()?);
        }
        let mut bytes = Vec::with_capacity(data_count * shard_bytes);
        self.shards.values().for_each(|shard| bytes.extend_from_slice(shard));
        bytes.truncate(frame_bytes);
        Some(CompleteFrame { bytes, is_recovered: needs_decoding })
    }
}
