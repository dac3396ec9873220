//! Maps the memory that a validator will need under load, before the load arrives.

const CHUNK_BYTES: usize = 4 << 20;
/// Pools, overlays and queues grow with the load, for which the size of the state is the only estimate at a start.
const BYTES_PER_STATE_ENTRY: usize = 256;
const MAX_BYTES: usize = 512 << 20;

/// Writes to new memory and frees it into the allocator. Otherwise page faults take a fifth of two virtual cores
/// during the first seconds of a load.
pub(crate) fn prefault_heap(state_entry_count: usize) {
    let chunk_count = (state_entry_count * BYTES_PER_STATE_ENTRY).min(MAX_BYTES) / CHUNK_BYTES;
    std::hint::black_box(vec![vec![1u8; CHUNK_BYTES]; chunk_count]);
}
