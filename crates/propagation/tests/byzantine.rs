//! Byzantine proposers and peers. A bad copy may cost time, and must never discredit a block.

mod support;

use std::sync::Arc;
use std::time::Duration;

use jonquil_mempool::StoreWriter;
use jonquil_propagation::*;
use jonquil_types::limits::{MAX_BLOCK_TRANSACTIONS, MAX_HEIGHT_WINDOW};
use jonquil_types::{Block, BlockId, Height, Round, encode_value};
use support::fixtures::*;
use support::{Network, deliver_message, to_index};

fn build_announcement(block: &Block) -> Announcement {
    Announcement::new(block, &PropagationConfig::default(), 32, [9; 16])
}

/// Validator 0 proposes `announcement`, and serves `block`.
fn propose_announcement(network: &mut Network, block: &Arc<Block>, announcement: &Announcement) -> BlockId {
    let block_id = announcement.header.compute_id();
    let code = ErasureCode::new(&network.topology);
    network.propose_announcement(
        0,
        block_id,
        EncodedAnnouncement::new(block.clone(), &encode_value(announcement), code),
    );
    block_id
}

/// Validator 0 signs `shards` as the encoding of `payload`, and sends them to `recipients` only.
fn send_shards(
    network: &mut Network,
    block: &Block,
    payload: &[u8],
    shards: Vec<Vec<u8>>,
    recipients: &[usize],
) {
    let (shard_count, shards) = (shards.len(), ShardSet::new(shards));
    let proposal = sign_proposal(0, Round(0), block.get_id(), shards.build_commitment(payload));
    for &to in recipients {
        let bundle = shards.build_bundle(&[to % shard_count]).unwrap();
        network.send_message(0, to, PropagationMessage::Shards { proposal, bundle });
    }
}

fn build_filled_network(validator_count: usize, transaction_count: usize) -> (Network, Arc<Block>) {
    let mut network = Network::new(validator_count);
    network.fill_mempools(get_transactions(transaction_count), |_, _| true);
    (network, build_block(get_transactions(transaction_count)))
}

#[test]
fn short_ids_of_another_block_yield_the_proposed_block() {
    for (validator_count, other_block_offset) in [(4, 300), (16, 300), (16, 4000), (100, 1)] {
        let (mut network, _) = build_filled_network(validator_count, 600);
        let block = build_block(get_transactions(300));
        let other_block = build_block(&get_transactions(other_block_offset + 300)[other_block_offset..]);
        let announcement = Announcement {
            short_ids: build_announcement(&other_block).short_ids,
            ..build_announcement(&block)
        };
        propose_announcement(&mut network, &block, &announcement);
        network.run_for_millis(600);
        network.assert_ready(&block, 1..validator_count);
    }
}

#[test]
fn false_announcement_does_not_discredit_a_certified_block() {
    let corruptions: [fn(&mut Announcement); 4] = [
        |announcement| announcement.fragment_hashes.reverse(),
        |announcement| announcement.metadata.reputation.push(Default::default()),
        |announcement| announcement.short_ids.clear(),
        |announcement| announcement.short_ids.push(announcement.short_ids[0]),
    ];
    for corrupt_announcement in corruptions {
        let (mut network, block) = build_filled_network(4, 300);
        let mut announcement = build_announcement(&block);
        corrupt_announcement(&mut announcement);
        propose_announcement(&mut network, &block, &announcement);
        network.nodes[0].is_crashed = true;
        network.run_for_millis(500);
        assert_eq!(network.sum_counter("rejected_copies"), 3);
        network.nodes[1].propagator.insert_block(block.clone());
        network.require_block(2, block.get_id(), [0, 1, 3]);
        network.run_for_millis(1000);
        network.assert_ready(&block, [2]);
    }
}

#[test]
fn shards_that_decode_differently_by_subset_end_in_one_block() {
    let (mut network, block) = build_filled_network(100, 300);
    let payload = encode_value(&build_announcement(&block));
    let mut shards = ErasureCode::new(&network.topology).encode_payload(&payload);
    shards[13..].iter_mut().for_each(|shard| shard[0] ^= 1);
    // The second group gets only the intact original shards.
    let recipients: Vec<usize> = (25..38).chain((50..100).rev()).collect();
    send_shards(&mut network, &block, &payload, shards, &recipients);
    network.run_for_millis(600);
    assert_eq!(network.sum_counter("rejected_copies"), 50);
    network.assert_ready(&block, 1..100);
}

#[test]
fn different_proposals_to_different_groups_are_both_obtainable() {
    let (mut network, first_block) = build_filled_network(16, 300);
    let second_block = build_block(get_transactions(200));
    for (block, recipients) in [(&first_block, [4, 5, 6, 7]), (&second_block, [8, 9, 10, 11])] {
        let payload = encode_value(&build_announcement(block));
        let shards = ErasureCode::new(&network.topology).encode_payload(&payload);
        send_shards(&mut network, block, &payload, shards, &recipients);
    }
    network.run_for_millis(600);
    network.assert_ready(&first_block, 1..16);
    network.assert_ready(&second_block, 1..16);
}

#[test]
fn relabelled_shards_and_fragments_are_rejected() {
    let (mut network, block) = (Network::new(16), build_block(get_transactions(640)));
    network.fill_mempools(get_transactions(640), |node, _| node < 8);
    network.filter = Box::new(|from, _, mut message| {
        match &mut message {
            PropagationMessage::Shards { bundle, .. } if from % 4 == 1 => bundle.shards[0].index ^= 1,
            PropagationMessage::Fragments { fragments, .. } => {
                fragments.iter_mut().for_each(|item| item.index ^= 1)
            }
            PropagationMessage::RepairReply { fragments, .. } if from % 4 == 1 => {
                fragments.iter_mut().for_each(|item| item.index ^= 1);
            }
            _ => {}
        }
        deliver_message(message)
    });
    network.propose_block(0, &block);
    network.run_for_millis(1500);
    network.assert_ready(&block, 1..16);
    assert!(network.sum_counter("rejected_copies") > 0);
    assert_eq!(network.sum_counter("fragment_broadcast_txs"), 0);
}

#[test]
fn faulty_third_of_each_group_does_not_delay_a_sharded_announcement() {
    let faults: [fn(&mut Vec<Shard>); 3] =
        [Vec::clear, |shards| shards[0].index ^= 1, |shards| shards[0].bytes[0] ^= 1];
    for (validator_count, faulty_period) in [(16, 4), (100, 3)] {
        for (fault_index, apply_fault) in faults.into_iter().enumerate() {
            let (mut network, block) = build_filled_network(validator_count, SHARDED_TRANSACTION_COUNT);
            // Without votes, no validator can pull the announcement.
            network.is_voting_enabled = false;
            network.filter = Box::new(move |from, _, mut message| {
                if let PropagationMessage::Shards { bundle, .. } = &mut message
                    && from % faulty_period == 1
                {
                    apply_fault(&mut bundle.shards);
                    if bundle.shards.is_empty() {
                        return Vec::new();
                    }
                }
                deliver_message(message)
            });
            network.propose_block(0, &block);
            assert_eq!(
                network.nodes[0].sent_message_count,
                validator_count - 1,
                "expected one bundle per member"
            );
            network.run_for_millis(90);
            network.assert_ready(&block, 1..validator_count);
            assert_eq!(network.sum_counter("rejected_copies") > 0, fault_index > 0);
        }
    }
}

#[test]
fn forged_signature_in_the_block_is_proven_everywhere() {
    let (mut network, block) = build_filled_network(16, 300);
    let mut transactions = block.get_transactions().to_vec();
    transactions[100] = forge_transaction(&transactions[100]);
    let block = build_unverified_block(transactions);
    network.propose_block(0, &block);
    network.run_for_millis(2000);
    for node in &network.nodes[1..] {
        assert!(node.ready_blocks.is_empty());
        assert_eq!(node.invalid_block_ids, [block.get_id()]);
        assert_eq!(node.propagator.get_next_deadline(), None);
    }
}

#[test]
fn unverified_gossip_needs_no_repair_and_hides_no_forged_signature() {
    for is_forged in [false, true] {
        let mut network = Network::new(16);
        let mut transactions = build_block(get_transactions(300)).get_transactions().to_vec();
        if is_forged {
            transactions[100] = forge_transaction(&transactions[100]);
        }
        for node in &mut network.nodes {
            transactions.iter().for_each(|transaction| node.mempool.store.hold_unverified(transaction));
        }
        network.propose_block(0, &build_unverified_block(transactions));
        network.run_for_millis(2000);
        assert_eq!(network.sum_counter("repaired_txs") + network.sum_counter("fragment_broadcast_txs"), 0);
        for node in &network.nodes[1..] {
            let counts = (node.verified_count, node.ready_blocks.len(), node.invalid_block_ids.len());
            assert_eq!(counts, (300, usize::from(!is_forged), usize::from(is_forged)));
        }
    }
}

#[test]
fn decided_block_is_rebuilt_from_unverified_gossip_without_a_signature_check() {
    let (mut network, block) = (Network::new(4), build_block(get_transactions(300)));
    for node in &mut network.nodes {
        block
            .get_transactions()
            .iter()
            .for_each(|transaction| node.mempool.store.hold_unverified(transaction));
    }
    network.call_propagator(1, |propagator, context| {
        propagator.require_block(block.get_height(), block.get_id(), vec![to_index(0)], context);
        propagator.record_decision(BlockKey::from_block(&block), context);
    });
    network.propose_block(0, &block);
    network.run_for_millis(2000);
    network.assert_ready(&block, 1..4);
    assert_eq!([1, 2].map(|node| network.nodes[node].verified_count), [0, 300]);
    assert_eq!(network.sum_counter("repaired_txs"), 0);
}

#[test]
fn header_with_a_false_size_is_invalid() {
    let corruptions: [fn(&mut Announcement); 3] = [
        |announcement| announcement.header.transaction_count = MAX_BLOCK_TRANSACTIONS as u32 + 1,
        |announcement| announcement.header.body_bytes = u32::MAX,
        |announcement| announcement.header.body_bytes -= 1,
    ];
    for corrupt_announcement in corruptions {
        let (mut network, block) = build_filled_network(4, 100);
        let mut announcement = build_announcement(&block);
        corrupt_announcement(&mut announcement);
        let block_id = propose_announcement(&mut network, &block, &announcement);
        network.run_for_millis(200);
        assert!(network.nodes[1..].iter().all(|node| node.invalid_block_ids == [block_id]));
    }
}

type ReplyFault = fn(&mut FragmentReply) -> Option<Duration>;

#[test]
fn faulty_third_of_the_repair_peers_costs_little_time() {
    let faults: [(&str, ReplyFault); 5] = [
        ("silent", |_| None),
        ("late", |_| Some(Duration::from_millis(40))),
        ("forged", |reply| {
            reply.transactions.iter_mut().for_each(|item| *item = forge_transaction(item));
            reply.ids.reverse();
            Some(Duration::ZERO)
        }),
        ("false deferral", |reply| {
            *reply = FragmentReply { index: reply.index, is_deferred: true, ..FragmentReply::default() };
            Some(Duration::ZERO)
        }),
        ("trickle", |reply| {
            reply.transactions.truncate(1);
            reply.slot_mask &= reply.slot_mask.wrapping_neg();
            Some(Duration::from_millis(4))
        }),
    ];
    for (name, apply_fault) in faults {
        let (mut network, block) = (Network::new(100), build_block(get_transactions(1000)));
        network.fill_mempools(get_transactions(1000), is_pending_under_lag);
        network.filter = Box::new(move |from, _, mut message| match &mut message {
            PropagationMessage::RepairReply { fragments, .. } if from % 3 == 1 => {
                let delay = fragments.iter_mut().filter_map(apply_fault).max();
                // Each faulty reply also arrives twice.
                delay.map_or_else(Vec::new, |delay| vec![(delay, message); 2])
            }
            _ => deliver_message(message),
        });
        network.propose_block(0, &block);
        network.run_for_millis(600);
        let ready_at = network.assert_ready(&block, 1..100);
        assert!(ready_at < Duration::from_millis(125), "{name}: {ready_at:?}");
    }
}

#[test]
fn forged_reply_that_matches_its_short_id_does_not_invalidate_the_block() {
    // Every forgery matches a short ID of zero bits.
    let config = PropagationConfig { short_id_keyed_bits: 0 };
    let (mut network, block) = (Network::with_config(16, config, 0), build_block(get_transactions(640)));
    network.filter = Box::new(|from, _, mut message| {
        if let PropagationMessage::RepairReply { fragments, .. } = &mut message
            && from % 4 == 1
        {
            // A partial reply cannot be checked against the fragment hash.
            let transactions = vec![forge_transaction(&get_transactions(1)[0])];
            for reply in fragments {
                (reply.slot_mask, reply.transactions) = (1, transactions.clone());
            }
        }
        deliver_message(message)
    });
    network.propose_block(0, &block);
    network.run_for_millis(2000);
    network.assert_ready(&block, 1..16);
    // The mempools are empty, so each false match was a forgery that filled a slot.
    assert!(network.sum_counter("short_id_collisions") > 0);
    assert!(network.nodes[1..].iter().all(|node| node.verified_count == 640));
}

#[test]
fn forged_whole_fragment_is_rejected_even_if_every_short_id_matches() {
    let config = PropagationConfig { short_id_keyed_bits: 0 };
    let (mut network, block) = (Network::with_config(16, config, 0), build_block(get_transactions(640)));
    network.filter = Box::new(|from, _, mut message| {
        if let PropagationMessage::RepairReply { fragments, .. } = &mut message
            && from % 4 == 1
        {
            let transactions = fragments.iter_mut().flat_map(|reply| &mut reply.transactions);
            transactions.for_each(|item| *item = forge_transaction(item));
        }
        deliver_message(message)
    });
    network.propose_block(0, &block);
    network.run_for_millis(2000);
    network.assert_ready(&block, 1..16);
    assert!(network.sum_counter("rejected_copies") > 0);
    assert!(network.nodes[1..].iter().all(|node| node.verified_count == 640));
}

#[test]
fn unsolicited_announcement_is_ignored() {
    let (mut network, block) = build_filled_network(4, 100);
    let other_ids = build_announcement(&build_block(&get_transactions(200)[100..])).short_ids;
    let payload = encode_value(&Announcement { short_ids: other_ids, ..build_announcement(&block) });
    let proposal = network.propose_block(0, &block);
    let message =
        PropagationMessage::AnnouncementReply { key: BlockKey::from_block(&block), proposal: None, payload };
    network.call_propagator(3, |propagator, context| {
        propagator.admit_proposal(&proposal, context);
        propagator.handle_message(to_index(1), message, context);
    });
    assert_eq!(network.nodes[3].decoded_at, None);
    network.run_for_millis(80);
    network.assert_ready(&block, [3]);
}

#[test]
fn request_flood_is_limited_per_requester() {
    let (mut network, block) = (Network::new(16), build_block(get_transactions(1000)));
    network.nodes[1].propagator.insert_block(block.clone());
    network.nodes[2].is_crashed = true;
    let build_request =
        |index| FragmentRequest { index, slot_mask: u64::MAX, needs_ids: true, can_defer: true };
    let fragments = (0..1024).map(|index| build_request(index % 17)).collect();
    let flood = PropagationMessage::RepairRequest { key: BlockKey::from_block(&block), fragments };
    (0..200).for_each(|_| network.send_message(2, 1, flood.clone()));
    network.run_for_millis(50);
    assert!(network.sum_counter("rate_limited_requests") > 100);
    assert!(network.nodes[1].sent_bytes < 9_000_000);
    network.require_block(3, block.get_id(), [1]);
    network.run_for_millis(300);
    network.assert_ready(&block, [3]);
}

#[test]
fn repair_requests_of_a_voter_are_dropped_until_its_vote_is_old() {
    let (mut network, block) = (Network::new(16), build_block(get_transactions(1000)));
    network.nodes[1].propagator.insert_block(block.clone());
    network.nodes[2].is_crashed = true;
    let key = BlockKey::from_block(&block);
    network.call_propagator(1, |propagator, context| {
        propagator.add_holder(key.height, Round(0), key.block_id, to_index(2), context);
    });
    let fragments = vec![FragmentRequest { index: 0, slot_mask: u64::MAX, needs_ids: true, can_defer: true }];
    for is_reply_expected in [false, true] {
        let sent_bytes = network.nodes[1].sent_bytes;
        network.send_message(2, 1, PropagationMessage::RepairRequest { key, fragments: fragments.clone() });
        network.run_for_millis(2000);
        assert_eq!(network.nodes[1].sent_bytes > sent_bytes + 1000, is_reply_expected);
    }
}

#[test]
fn votes_for_random_block_ids_cost_a_bounded_number_of_requests() {
    let (mut network, block) = build_filled_network(4, 100);
    (0..=255).for_each(|byte| network.broadcast_prevote(1, BlockId([byte; 32])));
    network.propose_block(0, &block);
    network.run_for_millis(2000);
    network.assert_ready(&block, 1..4);
    assert_eq!(network.sum_counter("announcement_pulls"), 3 * 4);
    assert!(network.nodes.iter().all(|node| node.propagator.get_next_deadline().is_none()));
}

#[test]
fn votes_for_many_heights_cost_one_request_per_height_of_a_window() {
    let mut network = Network::new(4);
    network.call_propagator(0, |propagator, context| {
        for byte in 1..=255 {
            propagator.add_holder(Height(byte.into()), Round(0), BlockId([byte; 32]), to_index(1), context);
        }
    });
    network.run_for_millis(2000);
    assert_eq!(network.sum_counter("announcement_pulls"), MAX_HEIGHT_WINDOW);
}

#[test]
fn extreme_indexes_and_lengths_do_not_disturb_a_reconstruction() {
    let (mut network, block) = (Network::new(16), build_block(get_transactions(100)));
    let proposal = network.propose_block(0, &block);
    let key = BlockKey::from_block(&block);
    let transaction = &block.get_transactions()[0];
    for _ in 0..30 {
        for (index, count) in [0, 1, 2, 1023, 1024, u16::MAX]
            .into_iter()
            .flat_map(|index| [0, 1, 65].map(|count| (index, count)))
        {
            let (transactions, ids) = (vec![transaction.clone(); count], vec![transaction.get_id(); count]);
            let slot_mask = [0, 1 << 63, u64::MAX][count % 3];
            let bytes = encode_value(&transactions);
            let bundle = ShardBundle {
                shards: vec![Shard { index, bytes: vec![0; count] }; count],
                proof: Vec::new(),
            };
            let request = FragmentRequest { index, slot_mask, needs_ids: true, can_defer: true };
            let reply = FragmentReply { index, slot_mask, transactions, ids, is_deferred: true };
            let messages = [
                (5, PropagationMessage::Shards { proposal, bundle }),
                (
                    0,
                    PropagationMessage::Fragments {
                        proposal,
                        fragments: vec![EncodedFragment { index, bytes }],
                    },
                ),
                (5, PropagationMessage::RepairRequest { key, fragments: vec![request; count * 16] }),
                (5, PropagationMessage::RepairReply { key, has_block: true, fragments: vec![reply] }),
                (
                    5,
                    PropagationMessage::AnnouncementRequest {
                        key,
                        proposal_round: Some(Round(u32::MAX)),
                        needs_payload: true,
                    },
                ),
                (5, PropagationMessage::AnnouncementReply { key, proposal: None, payload: vec![255; count] }),
            ];
            messages.into_iter().for_each(|(from, message)| network.send_message(from, 4, message));
        }
        network.run_for_millis(10);
    }
    network.run_for_millis(1000);
    network.assert_ready(&block, 1..16);
    assert!(network.sum_counter("rejected_copies") > 0);
}

/// Such short IDs are true, but the index of a mempool finds no transaction for them.
#[test]
fn signer_of_short_ids_with_a_narrow_prefix_is_reported() {
    for (prefix_bits, expected) in [(32, vec![]), (16, vec![to_index(0)])] {
        let (mut network, block) = (Network::new(4), build_block(get_transactions(100)));
        network.fill_mempools(get_transactions(100), |_, position| position > 0);
        let store = StoreWriter::new(prefix_bits, 0).create_reader();
        let encoded = network.nodes[0].propagator.encode_announcement(block.clone(), &store);
        network.propose_announcement(0, block.get_id(), encoded);
        network.run_for_millis(1000);
        network.assert_ready(&block, 1..4);
        assert!(
            network.nodes[1..].iter().all(|node| node.false_announcers == expected),
            "{prefix_bits} bits"
        );
    }
}

#[test]
fn false_promises_delay_a_private_transaction_by_one_round_trip_to_the_proposer() {
    let (mut network, block) = (Network::new(100), build_block(get_transactions(1000)));
    network.fill_mempools(get_transactions(1000), |_, position| position % 64 != 0);
    network.filter = Box::new(|from, _, mut message| {
        if let (1, PropagationMessage::RepairReply { fragments, .. }) = (from % 3, &mut message) {
            for reply in fragments {
                *reply = FragmentReply { index: reply.index, is_deferred: true, ..FragmentReply::default() };
            }
        }
        deliver_message(message)
    });
    network.propose_block(0, &block);
    // The farthest region is 74 ms from the proposer.
    network.run_for_millis(3 * 74 + ESCALATION_DELAY.as_millis() as u64 + 25);
    network.assert_ready(&block, 1..100);
}
