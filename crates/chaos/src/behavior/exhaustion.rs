//! Messages that are cheap to send and costly to verify, store, serve or relay.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use clap::{ArgAction, Args};
use jonquil_engine::{Message, SyncRequest};
use jonquil_exchange::{BatchMode, MAX_MEMO_BYTES, Operation, Payload};
use jonquil_gossip::{Batch, GossipMessage};
use jonquil_propagation::{
    Announcement, EncodedFragment, PropagationConfig, PropagationMessage, Shard, ShardBundle, ShardSet,
};
use jonquil_types::limits::{FRAGMENT_TRANSACTIONS, MAX_BLOCK_TRANSACTIONS};
use jonquil_types::{
    Ballot, Block, BlockId, BlockMetadata, BlockPosition, Height, Proposal, Round, SigningKey, Transaction,
    ValidityWindow, Vote, encode_value,
};
use rand::RngExt;

use super::forging::{Draft, Forgery};
use super::{ByzantineEngine, Outgoing, TICK_INTERVAL};

/// The offset of `nonce` in an encoded transaction.
const NONCE_OFFSET: usize = 33;
/// The heights above the next one for which orphans are sent.
const ORPHAN_HEIGHT_OFFSETS: RangeInclusive<u64> = 1..=5;
/// Above the default window of 7 heights, and within the three windows for which messages are deferred.
const DEFERRED_HEIGHT_OFFSET: u64 = 17;
const GOSSIP_BATCH_TRANSACTION_COUNT: usize = 50;
/// Signing the whole large block in the Byzantine node's turn would take longer than the propose timeout.
const SIGNED_TRANSACTIONS_PER_TICK: usize = 128;
/// The transactions of the large block are signed again at this age, well before they expire.
const MAX_SIGNED_TRANSACTION_AGE: Duration = Duration::from_secs(40);
const VALIDITY_WINDOW: Duration = Duration::from_secs(100);

/// The sizes of the behaviours that exhaust a resource.
#[derive(Clone, Copy, Debug, Args)]
#[command(next_help_heading = "Sizes of the behaviours that exhaust a resource")]
pub struct FloodSizes {
    /// large-orphan-proposal: proposals per turn and round
    #[arg(long, env, value_name = "COUNT", default_value_t = 2)]
    orphan_count: usize,
    /// large-orphan-proposal: forged transactions per proposal
    #[arg(long, env, value_name = "COUNT", default_value_t = MAX_BLOCK_TRANSACTIONS as u64)]
    orphan_transaction_count: u64,
    /// gossip-flood: transactions per second
    #[arg(long, env, value_name = "RATE", default_value_t = 8000)]
    flood_rate: u32,
    /// gossip-flood: cancel-alls per transaction
    #[arg(long, env, value_name = "COUNT", default_value_t = 100)]
    flood_item_count: usize,
    /// padded-shards: one-byte shards per message. The default fills a frame
    #[arg(long, env, value_name = "COUNT", default_value_t = 2_400_000)]
    padding_shard_count: usize,
    /// large-block-requests: transactions of 4 kB in the block. The default is just below the byte limit
    #[arg(long, env, value_name = "COUNT", default_value_t = 3900)]
    large_block_transaction_count: u32,
    /// large-block-requests: requests to each validator per 100 ms
    #[arg(long, env, value_name = "COUNT", default_value_t = 1)]
    block_request_count: usize,
    /// relay-flood: transactions of 4 kB to each validator per 100 ms
    #[arg(long, env, value_name = "COUNT", default_value_t = 20)]
    relay_transaction_count: u64,
    /// relay-flood: with 0, the batches are sent as replies, which no relay forwards
    #[arg(long, env, value_name = "0|1", default_value = "1", action = ArgAction::Set)]
    #[arg(value_parser = clap::builder::BoolishValueParser::new())]
    uses_relays: bool,
    /// empty-batch-chain: messages to each validator per 100 ms
    #[arg(long, env, value_name = "COUNT", default_value_t = 10)]
    pub(super) chain_message_count: usize,
    /// empty-batch-chain: batches per message. The default is the limit
    #[arg(long, env, value_name = "COUNT", default_value_t = 1024)]
    pub(super) chain_batch_count: usize,
    /// empty-batch-chain: with 1, no batch has a pending predecessor, so each is released on arrival
    #[arg(long, env, value_name = "0|1", default_value = "0", action = ArgAction::Set)]
    #[arg(value_parser = clap::builder::BoolishValueParser::new())]
    pub(super) constant_predecessor_count: bool,
    /// replayed-batches: batches of each origin per 100 ms. It first records twice as many
    #[arg(long, env, value_name = "COUNT", default_value_t = 256)]
    pub(super) replayed_batch_count: usize,
}

impl FloodSizes {
    /// Small enough for a simulation, which runs all validators on one thread.
    pub(super) const SIMULATED: Self = Self {
        orphan_count: 2,
        orphan_transaction_count: 2 * FRAGMENT_TRANSACTIONS as u64,
        flood_rate: 20,
        flood_item_count: 2,
        padding_shard_count: 100,
        large_block_transaction_count: 17,
        block_request_count: 1,
        relay_transaction_count: 1,
        uses_relays: true,
        chain_message_count: 1,
        chain_batch_count: 8,
        constant_predecessor_count: false,
        replayed_batch_count: 2,
    };
}

#[derive(Default)]
pub(super) struct ExhaustionState {
    forged_transactions: Vec<Transaction>,
    large_block_transactions: Vec<Transaction>,
    large_block_height: Option<Height>,
    orphan_positions: BTreeSet<(Height, Round)>,
}

impl ByzantineEngine {
    /// Sends the orphans of each own turn above the next height, and one valid transaction to each honest validator
    /// alone, so that the honest blocks need a signature check too.
    pub(super) fn send_large_orphans(&mut self) {
        let Some(first_round) = self.last_commit.as_ref().map(|commit| commit.block.get_child_round()) else {
            return;
        };
        let (round, next_height) = (first_round + self.engine.get_status().round.0, self.get_next_height());
        self.exhaustion.orphan_positions.retain(|(height, _)| *height > next_height);
        for height in ORPHAN_HEIGHT_OFFSETS.map(|offset| next_height + offset) {
            let proposer = self.engine.get_schedule(height).map(|schedule| schedule.get_proposer(Round(0)));
            if proposer == Some(self.own_index) && self.exhaustion.orphan_positions.insert((height, round)) {
                (0..self.flood_sizes.orphan_count).for_each(|_| self.send_orphan(height, round));
            }
        }
        for recipient in self.honest_validators.clone() {
            let transaction = self.generate_transaction(self.now.wall);
            let message = Message::Gossip(GossipMessage::Reply(vec![self.sign_batch(vec![transaction])]));
            self.inject_message(Outgoing::new(vec![recipient], message));
        }
    }

    pub(super) fn sign_batch(&self, transactions: Vec<Transaction>) -> Arc<Batch> {
        Arc::new(Batch::sign_transactions(transactions, None, self.own_index, &self.key, &self.committee))
    }

    fn send_orphan(&mut self, height: Height, round: Round) {
        if self.exhaustion.forged_transactions.is_empty() {
            let mut bytes = self.generate_transaction(self.now.wall).as_bytes().to_vec();
            let replace_nonce = |nonce: u64| {
                bytes[NONCE_OFFSET..][..8].copy_from_slice(&nonce.to_le_bytes());
                Transaction::from_bytes(&bytes).expect("decoding does not check the signature")
            };
            self.exhaustion.forged_transactions =
                (0..self.flood_sizes.orphan_transaction_count).map(replace_nonce).collect();
        }
        let parent_id = BlockId(self.rng.random());
        let position =
            BlockPosition { height, round, proposer: self.own_index, parent_id, time: self.now.wall };
        let block =
            Block::new(position, BlockMetadata::default(), self.exhaustion.forged_transactions.clone());
        let payload = encode_value(&Announcement::new(
            &block,
            &PropagationConfig::default(),
            u32::BITS,
            self.rng.random(),
        ));
        let shards = ShardSet::new(self.forger.code.encode_payload(&payload));
        let (block_id, announcement) = (block.get_id(), shards.build_commitment(&payload));
        let proposal = self.sign_proposal(Proposal {
            height,
            round,
            parent_id,
            block_id,
            valid_round: None,
            announcement,
        });
        let indexes = self.forger.code.assign_shards(1).next().expect("one recipient gets the whole payload");
        let bundle = shards.build_bundle(&indexes).expect("the indexes ascend");
        self.inject_broadcast(Message::Propagation(PropagationMessage::Shards { proposal, bundle }));
        let encode_fragment = |(index, run)| EncodedFragment { index, bytes: encode_value(run) };
        let fragments =
            (0..).zip(block.get_transactions().chunks(FRAGMENT_TRANSACTIONS)).map(encode_fragment).collect();
        self.inject_broadcast(Message::Propagation(PropagationMessage::Fragments { proposal, fragments }));
    }

    /// Sends one message to the first honest validator.
    pub(super) fn send_padded_shards(&mut self) {
        let proposal = self.sign_proposal(Proposal {
            height: self.get_next_height() + DEFERRED_HEIGHT_OFFSET,
            round: Round(0),
            parent_id: BlockId::default(),
            block_id: BlockId::default(),
            valid_round: None,
            announcement: Default::default(),
        });
        let shards = vec![Shard { index: 0, bytes: vec![0] }; self.flood_sizes.padding_shard_count];
        let message =
            PropagationMessage::Shards { proposal, bundle: ShardBundle { shards, proof: Vec::new() } };
        let recipients = Vec::from_iter(self.honest_validators.first().copied());
        self.inject_message(Outgoing::new(recipients, Message::Propagation(message)));
    }

    fn prepare_large_block(&mut self) {
        let (mut transactions, now) =
            (std::mem::take(&mut self.exhaustion.large_block_transactions), self.now.wall);
        if transactions
            .first()
            .is_some_and(|it| now - it.get_window().valid_from > MAX_SIGNED_TRANSACTION_AGE)
        {
            transactions.clear();
        }
        let nonces = transactions.len() as u64..self.flood_sizes.large_block_transaction_count.into();
        let sign_transaction = |nonce| self.sign_transaction(nonce, now, MAX_MEMO_BYTES);
        transactions.extend(nonces.take(SIGNED_TRANSACTIONS_PER_TICK).map(sign_transaction));
        self.exhaustion.large_block_transactions = transactions;
    }

    /// Returns `None` until its transactions are signed, and once such a block has committed.
    pub(super) fn forge_large_block(&mut self, mut draft: Draft) -> Option<Forgery> {
        let ExhaustionState { large_block_transactions: transactions, large_block_height, .. } =
            &self.exhaustion;
        if large_block_height.is_some()
            || transactions.len() < self.flood_sizes.large_block_transaction_count as usize
        {
            return None;
        }
        draft.transactions = transactions.clone();
        Some(self.build_forgery(draft))
    }

    pub(super) fn record_large_block(&mut self, block: &Block) {
        let header = block.get_header();
        if (header.proposer, header.transaction_count)
            == (self.own_index, self.flood_sizes.large_block_transaction_count)
        {
            self.exhaustion.large_block_height = Some(header.height);
        }
    }

    /// A vote for the maximum height precedes the requests, to displace the votes which show that the Byzantine node has the block.
    pub(super) fn request_large_block(&mut self) {
        let Some(height) = self.exhaustion.large_block_height else { return self.prepare_large_block() };
        let vote = Vote { height: Height(u64::MAX), round: Round(0), ballot: Ballot::Prevote(None) };
        self.inject_broadcast(Message::Votes(vec![self.sign_vote(vote)]));
        for _ in 0..self.flood_sizes.block_request_count {
            self.inject_broadcast(Message::SyncRequest(SyncRequest::Block(height)));
        }
    }

    /// Sends each honest validator one batch of expired transactions.
    pub(super) fn flood_relays(&mut self) {
        let valid_from = self.now.wall - 2 * VALIDITY_WINDOW;
        let sign_transaction = |nonce| self.sign_transaction(nonce, valid_from, MAX_MEMO_BYTES);
        let batch =
            self.sign_batch((0..self.flood_sizes.relay_transaction_count).map(sign_transaction).collect());
        self.inject_broadcast(Message::Gossip(match self.flood_sizes.uses_relays {
            true => GossipMessage::Publish(batch),
            false => GossipMessage::Reply(vec![batch]),
        }));
    }

    /// Sends one tick's transactions, each from a new account.
    pub(super) fn flood_gossip(&mut self) {
        let FloodSizes { flood_rate, flood_item_count, .. } = self.flood_sizes;
        let items = vec![Operation::CancelAll { market: None, from_order_id: 0 }; flood_item_count];
        let operation = Operation::Batch { mode: BatchMode::PerItem, items };
        let payload = Payload { sponsor: None, delegation: None, operation, memo: Vec::new() }.to_bytes();
        let window =
            ValidityWindow { valid_from: self.now.wall, expires_at: self.now.wall + VALIDITY_WINDOW };
        let sign_transaction = |_| {
            let key = SigningKey::from_bytes(self.rng.random());
            Transaction::sign_payload(&key, self.committee.chain_id, 0, window, &payload)
                .expect("payload is within the size limit")
        };
        let transactions: Vec<_> =
            (0..(TICK_INTERVAL * flood_rate).as_secs()).map(sign_transaction).collect();
        for run in transactions.chunks(GOSSIP_BATCH_TRANSACTION_COUNT) {
            self.inject_broadcast(Message::Gossip(GossipMessage::Reply(vec![self.sign_batch(run.to_vec())])));
        }
    }
}
