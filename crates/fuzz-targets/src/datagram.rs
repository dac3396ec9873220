//! One datagram link, whose Byzantine peer seals any plaintext with the right key.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_network::datagram::{DecodingPool, KEY_MATERIAL_BYTES, Link, PacketKey};
use jonquil_types::encode_value;

use crate::edit::{encode_records, iter_records};

const MAX_INCOMPLETE_BYTES: usize = 1 << 20;
const MAX_PACKET_BYTES: usize = 1232;

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    /// The plaintext is `header`, followed by `data_bytes` zeros.
    ReceivePacket {
        packet_number: u64,
        header: Vec<u8>,
        data_bytes: u16,
    },
    ReceiveUnsealedPacket(Vec<u8>),
    ReceiveNumberedFrame(u64),
    SendFrame {
        frame_bytes: u16,
    },
    StartBarrier,
    AdvanceTime {
        milliseconds: u16,
    },
}

/// Returns whether a frame was delivered.
pub fn run_link(input: &[u8]) -> bool {
    let build_key = |byte| PacketKey::new(&[byte; KEY_MATERIAL_BYTES]);
    let (peer_key, mut now) = (build_key(1), Instant::now());
    let mut link = Link::new(
        build_key(0),
        build_key(1),
        DecodingPool::new(now).create_budget(4, now),
        Default::default(),
        now,
    );
    let (mut received_bytes, mut delivered_bytes) = (0, 0);
    for step in iter_records(input) {
        match step {
            Step::ReceivePacket { packet_number, header: mut plaintext, data_bytes } => {
                plaintext.resize(plaintext.len() + usize::from(data_bytes) % MAX_PACKET_BYTES, 0);
                let mut packet = Vec::new();
                peer_key.seal_packet(packet_number, &(), &plaintext, &mut packet);
                let frame =
                    link.handle_packet(&mut packet.clone(), now).and_then(|reception| reception.frame);
                received_bytes += plaintext.len();
                delivered_bytes += frame.map_or(0, |frame| frame.len());
                assert!(link.handle_packet(&mut packet, now).is_none(), "a replay was accepted");
            }
            Step::ReceiveUnsealedPacket(mut packet) => {
                assert!(link.handle_packet(&mut packet, now).is_none())
            }
            Step::ReceiveNumberedFrame(number) => {
                link.accept_numbered_frame(number);
                assert!(!link.accept_numbered_frame(number), "frame {number} was accepted twice");
            }
            Step::SendFrame { frame_bytes } => _ = link.send_frame(&vec![7; frame_bytes.into()].into(), now),
            Step::StartBarrier => _ = link.start_barrier(),
            Step::AdvanceTime { milliseconds } => now += Duration::from_millis(milliseconds.into()),
        }
        link.handle_timeout(now);
        while link.take_expired_frame(now).is_some() {}
        assert!(link.get_next_deadline() > now, "the event loop would spin");
        assert!(link.get_transmits().drain(..).all(|transmit| transmit.packet_bytes <= MAX_PACKET_BYTES));
        assert!(link.get_incomplete_bytes() <= MAX_INCOMPLETE_BYTES.min(received_bytes - delivered_bytes));
    }
    delivered_bytes > 0
}

pub fn build_link_seeds() -> Vec<Vec<u8>> {
    let build_seed = |(frame_bytes, data_bytes, indexes): (u32, u16, [u16; 3])| {
        let acknowledgement = encode_value(&(2u8, 0u64, 0u32, 2u64, 0u64, 0u8, vec![(0u64, 1u64)]));
        let steps = [
            Step::StartBarrier,
            Step::AdvanceTime { milliseconds: 50 },
            Step::ReceivePacket { packet_number: 0, header: acknowledgement, data_bytes: 0 },
            Step::SendFrame { frame_bytes: 5000 },
            Step::ReceiveNumberedFrame(1),
            Step::AdvanceTime { milliseconds: 2000 },
        ];
        let shards = indexes.map(|index| Step::ReceivePacket {
            packet_number: 1 + u64::from(index),
            header: encode_value(&(0u8, 0u64, 0u64, frame_bytes, 2u8, index)),
            data_bytes,
        });
        encode_records(steps.into_iter().chain(shards))
    };
    [(99, 100, [0, 1, 2]), (3000, 1000, [0, 1, 2]), (3000, 1000, [1, 3, 4])].map(build_seed).into()
}
