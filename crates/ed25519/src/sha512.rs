//! SHA-512 (FIPS 180-4) of four messages at once.

use std::arch::x86_64::*;

use bytemuck::{must_cast, must_cast_mut};

use crate::field::LANE_COUNT;

const BLOCK_BYTES: usize = 128;
const BLOCK_WORDS: usize = BLOCK_BYTES / 8;
const ROUND_COUNT: usize = 80;
const INITIAL_STATE: [u64; 8] = [
    0x6a09e667f3bcc908,
    0xbb67ae8584caa73b,
    0x3c6ef372fe94f82b,
    0xa54ff53a5f1d36f1,
    0x510e527fade682d1,
    0x9b05688c2b3e6c1f,
    0x1f83d9abfb41bd6b,
    0x5be0cd19137e2179,
];
#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; ROUND_COUNT] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc, 0x3956c25bf348b538,
    0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118, 0xd807aa98a3030242, 0x12835b0145706fbe,
    0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2, 0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235,
    0xc19bf174cf692694, 0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5, 0x983e5152ee66dfab,
    0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4, 0xc6e00bf33da88fc2, 0xd5a79147930aa725,
    0x06ca6351e003826f, 0x142929670a0e6e70, 0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed,
    0x53380d139d95b3df, 0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30, 0xd192e819d6ef5218,
    0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8, 0x19a4c116b8d2d0c8, 0x1e376c085141ab53,
    0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8, 0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373,
    0x682e6ff3d6b2b8a3, 0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b, 0xca273eceea26619c,
    0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178, 0x06f067aa72176fba, 0x0a637dc5a2c898a6,
    0x113f9804bef90dae, 0x1b710b35131c471b, 0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc,
    0x431d67c49c100d4c, 0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

/// The message that a lane is hashing.
#[derive(Default)]
struct Lane {
    message_index: usize,
    padded_bytes: Vec<u8>,
    /// The lane is idle once this reaches the end of `padded_bytes`.
    offset: usize,
}

/// XORs `$first` with the right rotations of `$word` by each `$count`.
macro_rules! mix_rotations {
    ($first:expr, $word:expr, $($count:literal),*) => {{
        let mut result = $first;
        $(result = _mm256_xor_si256(result, _mm256_or_si256(_mm256_srli_epi64($word, $count), _mm256_slli_epi64($word, 64 - $count)));)*
        result
    }};
}

impl Lane {
    fn load_message(&mut self, message_index: usize, parts: &[&[u8]]) {
        let bytes = &mut self.padded_bytes;
        bytes.clear();
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        let length_field = (8 * bytes.len() as u128).to_be_bytes();
        bytes.push(0x80);
        bytes
            .resize((bytes.len() + length_field.len()).next_multiple_of(BLOCK_BYTES) - length_field.len(), 0);
        bytes.extend_from_slice(&length_field);
        (self.message_index, self.offset) = (message_index, 0);
    }

    fn is_idle(&self) -> bool {
        self.offset == self.padded_bytes.len()
    }
}

/// Returns the digest of the concatenated parts of each of `messages`. A lane takes the next message when its own ends, so
/// their lengths may differ.
#[target_feature(enable = "avx2")]
pub fn hash_messages<'a, const PART_COUNT: usize>(
    messages: impl ExactSizeIterator<Item = [&'a [u8]; PART_COUNT]>,
) -> Vec<[u8; 64]> {
    let (mut digests, mut messages) = (vec![[0; 64]; messages.len()], messages.enumerate());
    let mut lanes: [Lane; LANE_COUNT] = Default::default();
    let (mut state, mut schedule) = ([_mm256_setzero_si256(); 8], [_mm256_setzero_si256(); ROUND_COUNT]);
    loop {
        for (index, lane) in lanes.iter_mut().enumerate() {
            if lane.is_idle() {
                let Some((message_index, parts)) = messages.next() else { continue };
                lane.load_message(message_index, &parts);
                write_lane(&mut state, index, INITIAL_STATE);
            }
            let words = lane.padded_bytes[lane.offset..][..BLOCK_BYTES].as_chunks().0;
            write_lane(&mut schedule, index, words.iter().copied().map(u64::from_be_bytes));
        }
        if lanes.iter().all(Lane::is_idle) {
            return digests;
        }
        compress_block(&mut state, &mut schedule);
        for (index, lane) in lanes.iter_mut().enumerate().filter(|(_, lane)| !lane.is_idle()) {
            lane.offset += BLOCK_BYTES;
            if lane.is_idle() {
                digests[lane.message_index] = read_digest(&state, index);
            }
        }
    }
}

fn write_lane(vectors: &mut [__m256i], lane: usize, words: impl IntoIterator<Item = u64>) {
    for (vector, word) in vectors.iter_mut().zip(words) {
        must_cast_mut::<_, [u64; LANE_COUNT]>(vector)[lane] = word;
    }
}

fn read_digest(state: &[__m256i; 8], lane: usize) -> [u8; 64] {
    must_cast(state.map(|vector| must_cast::<_, [u64; LANE_COUNT]>(vector)[lane].to_be_bytes()))
}

/// `schedule` begins with the words of the block.
#[target_feature(enable = "avx2")]
fn compress_block(state: &mut [__m256i; 8], schedule: &mut [__m256i; ROUND_COUNT]) {
    let add_words = |first, second, third| _mm256_add_epi64(_mm256_add_epi64(first, second), third);
    // The working variables have the names that the standard gives them.
    let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = *state;
    for (round, constant) in ROUND_CONSTANTS.iter().enumerate() {
        if round >= BLOCK_WORDS {
            let (early, late) = (schedule[round - 15], schedule[round - 2]);
            let early_mix = mix_rotations!(_mm256_srli_epi64(early, 7), early, 1, 8);
            let late_mix = mix_rotations!(_mm256_srli_epi64(late, 6), late, 19, 61);
            schedule[round] =
                add_words(_mm256_add_epi64(schedule[round - 16], schedule[round - 7]), early_mix, late_mix);
        }
        let choice = _mm256_xor_si256(_mm256_and_si256(e, f), _mm256_andnot_si256(e, g));
        let majority = _mm256_xor_si256(_mm256_and_si256(a, _mm256_xor_si256(b, c)), _mm256_and_si256(b, c));
        let input = add_words(schedule[round], _mm256_set1_epi64x(constant.cast_signed()), h);
        let sum = add_words(input, choice, mix_rotations!(_mm256_setzero_si256(), e, 14, 18, 41));
        let new_a = add_words(majority, mix_rotations!(_mm256_setzero_si256(), a, 28, 34, 39), sum);
        (a, b, c, d, e, f, g, h) = (new_a, a, b, c, _mm256_add_epi64(d, sum), e, f, g);
    }
    for (word, addend) in state.iter_mut().zip([a, b, c, d, e, f, g, h]) {
        *word = _mm256_add_epi64(*word, addend);
    }
}
