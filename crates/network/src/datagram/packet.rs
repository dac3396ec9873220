//! A packet is an 8-byte link ID, an 8-byte packet number, and then a [`Header`] and its data under ChaCha20-Poly1305.
//! Each direction of a connection has its own ID and key, and the packet number is the nonce. Unlike AES-GCM, this
//! cipher has no limit of packets per key that a connection can reach (RFC 9001, 6.6), so keys are never updated.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};

/// Fits the minimum MTU of IPv6, 1,280, so the path MTU needs no discovery.
pub(super) const MAX_PACKET_BYTES: usize = 1232;
/// The link ID and the key of one direction.
pub const KEY_MATERIAL_BYTES: usize = 40;
const PREFIX_BYTES: usize = 16;
const SHARD_HEADER_BYTES: usize = 24;
/// The size of a packet beyond that of its shard.
pub(super) const SHARD_OVERHEAD_BYTES: usize = PREFIX_BYTES + SHARD_HEADER_BYTES + MAX_TAG_LEN;
/// The data that gives a probe the size `MAX_PACKET_BYTES`.
pub(super) const PROBE_PADDING: &[u8] = &[0; MAX_PACKET_BYTES - PREFIX_BYTES - 9 - MAX_TAG_LEN];

pub(super) type LinkId = [u8; 8];

/// A `timestamp` is the send time in microseconds since the sender created the link. Packets with one are acknowledged.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Header {
    Shard { timestamp: u64, position: ShardPosition },
    Probe { timestamp: u64 },
    Acknowledgement(Acknowledgement),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ShardPosition {
    pub(super) frame_number: u64,
    pub(super) frame_bytes: u32,
    pub(super) parity_count: u8,
    /// The parity shards follow the data shards.
    pub(super) index: u16,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Acknowledgement {
    /// The highest received timestamp, and the time from its arrival to this packet.
    pub(super) echoed_timestamp: u64,
    pub(super) delay_micros: u32,
    /// The successor of the highest received packet number, and how many lower ones are missing.
    pub(super) packet_count: u64,
    pub(super) lost_count: u64,
    /// The most consecutive packets that went missing since the previous acknowledgement.
    pub(super) burst_length: u8,
    /// The highest numbers of the frames that were delivered, as datagrams or over TCP.
    pub(super) frame_ranges: Vec<Range<u64>>,
}

pub struct PacketKey {
    pub(super) link_id: LinkId,
    key: LessSafeKey,
}

fn build_nonce(packet_number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&packet_number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl PacketKey {
    pub fn new(material: &[u8; KEY_MATERIAL_BYTES]) -> Self {
        let (link_id, key) = material.split_first_chunk().expect("the material starts with a link ID");
        let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("the material ends with a 32-byte key");
        Self { link_id: *link_id, key: LessSafeKey::new(key) }
    }

    /// Appends one packet to `output`. The caller must never repeat a `packet_number`.
    pub fn seal_packet(
        &self,
        packet_number: u64,
        header: &impl BorshSerialize,
        data: &[u8],
        output: &mut Vec<u8>,
    ) {
        output.extend_from_slice(&self.link_id);
        output.extend_from_slice(&packet_number.to_le_bytes());
        let start = output.len();
        header.serialize(output).expect("writing to a Vec cannot fail");
        output.extend_from_slice(data);
        let (nonce, link_id) = (build_nonce(packet_number), Aad::from(self.link_id));
        let tag = self.key.seal_in_place_separate_tag(nonce, link_id, &mut output[start..]);
        output.extend_from_slice(tag.expect("a packet is below the size limit of the cipher").as_ref());
    }

    /// Returns the packet number, the header and the data of an authentic and well-formed packet.
    pub(super) fn open_packet<'a>(&self, packet: &'a mut [u8]) -> Option<(u64, Header, &'a [u8])> {
        let (link_id, rest) = packet.split_first_chunk_mut::<8>()?;
        let (packet_number, ciphertext) = rest.split_first_chunk_mut()?;
        let packet_number = u64::from_le_bytes(*packet_number);
        let mut plaintext =
            &*self.key.open_in_place(build_nonce(packet_number), Aad::from(*link_id), ciphertext).ok()?;
        Some((packet_number, Header::deserialize(&mut plaintext).ok()?, plaintext))
    }
}
