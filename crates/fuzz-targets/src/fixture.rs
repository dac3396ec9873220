//! A small exchange chain, and one honest run of it that supplies authentic messages, files and answers.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use jonquil_engine::{Message, SyncRequest};
use jonquil_exchange::{
    Allocation, Exchange, Operation, Parameters, Payload, Side, TimeInForce, build_genesis_state,
};
use jonquil_node::NodeConfig;
use jonquil_propagation::PropagationMessage;
use jonquil_state::{State, execute_block};
use jonquil_storage::SimulatedDisk;
use jonquil_types::testing::{build_genesis, derive_account_key, derive_validator_key, sign_transaction};
use jonquil_types::{
    Address, Ballot, Block, CertifiedHeader, Evidence, Genesis, Height, Receipts, Round, Transaction,
    ValidatorIndex, Vote, encode_value,
};

use crate::cluster::{Cluster, START_TIME};

pub const VALIDATOR_COUNT: usize = 4;
pub const ACCOUNT_COUNT: usize = 8;

pub static ADDRESSES: LazyLock<[Address; ACCOUNT_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| derive_account_key(0, index as u64).get_public_key()));

/// The balances range from below the fee to the largest allocation.
pub static GENESIS_STATE: LazyLock<State> = LazyLock::new(|| {
    let amounts = [u64::MAX, u64::MAX, 1 << 32, 1 << 20, 1 << 20, 1000, 10, 0];
    let allocate_assets = |(address, amount)| (0..3).map(move |asset| Allocation { address, asset, amount });
    let allocations = ADDRESSES.into_iter().zip(amounts).flat_map(allocate_assets).collect();
    let parameters = Parameters { asset_count: 3, market_count: 2, fee: 1, fee_account: ADDRESSES[0] };
    build_genesis_state(parameters, allocations).unwrap()
});

/// One region, so that shards and gossip pass through relays and decoding needs two shards.
pub static GENESIS: LazyLock<Genesis> = LazyLock::new(|| {
    let genesis = build_genesis(0, VALIDATOR_COUNT, Duration::from_millis(100), GENESIS_STATE.get_root());
    let mut validators = genesis.validators.as_slice().to_vec();
    validators.iter_mut().for_each(|validator| validator.region = "europe".to_owned());
    Genesis { validators: validators.try_into().unwrap(), ..genesis }
});

pub static TRANSACTIONS: LazyLock<Vec<Transaction>> = LazyLock::new(|| {
    let sign_operation = |index: u64| {
        let payload = Payload::from(build_operation(index)).to_bytes();
        sign_transaction(GENESIS.compute_chain_id(), index % 5, index, START_TIME, &payload)
    };
    (0..256).map(sign_operation).collect()
});

pub static RECORDING: LazyLock<Recording> = LazyLock::new(record_run);

pub struct RecordedHeight {
    pub certified: CertifiedHeader,
    pub contents: (Arc<Block>, Receipts),
    pub state: State,
}

pub struct Recording {
    /// The last message of each kind.
    pub messages: BTreeMap<MessageKind, Message>,
    /// The disk of validator 0.
    pub disk: SimulatedDisk,
    pub heights: BTreeMap<Height, RecordedHeight>,
    pub evidence: Evidence,
}

/// The variant index of a message, and that of its content if it is an enum.
pub type MessageKind = (u8, u8);

pub fn get_message_kind(message: &Message) -> MessageKind {
    let bytes = encode_value(message);
    let has_nested_enum = matches!(
        message,
        Message::SyncRequest(_) | Message::SyncResponse(_) | Message::Gossip(_) | Message::Propagation(_)
    );
    (bytes[0], if has_nested_enum { bytes[1] } else { 0 })
}

pub fn build_operation(index: u64) -> Operation {
    let (market, order_id, price, quantity) = (0, index, 100 + index % 11, 1 + index % 4);
    let side = if index.is_multiple_of(2) { Side::Buy } else { Side::Sell };
    match index % 7 {
        0 => Operation::Transfer { to: ADDRESSES[7], asset: 1, amount: 5 },
        5 => Operation::Cancel { market, order_id: index.saturating_sub(10) },
        6 => Operation::build_replacement(market, index - 5, price, quantity),
        _ => Operation::Place { market, order_id, side, price, quantity, time_in_force: TimeInForce::Gtc },
    }
}

/// Makes checkpoints, segment rotation and snapshot sync happen within a few blocks.
pub fn build_config() -> NodeConfig {
    let mut config = NodeConfig::default();
    config.storage.checkpoint_interval = NonZeroU64::new(3);
    config.storage.segment_bytes = 6000;
    config.engine.sync.snapshot_threshold = Some(4);
    config.engine.mempool.min_age = Duration::from_millis(20);
    config
}

fn build_evidence() -> Evidence {
    let signer = ValidatorIndex(3);
    let [first, second] = [None, Some(Default::default())].map(|block_id| {
        let vote = Vote { height: Height(1), round: Round(0), ballot: Ballot::Prevote(block_id) };
        vote.sign_as(signer, &derive_validator_key(0, signer), GENESIS.compute_chain_id())
    });
    Evidence { first, second }
}

fn record_run() -> Recording {
    let mut cluster = Cluster::start_new_chain(&GENESIS, &build_config()).unwrap();
    let (observer, mut messages) = (ValidatorIndex(0), BTreeMap::new());
    let mut batches = TRANSACTIONS.chunks(2);
    while cluster.get_height(observer) < Height(8) {
        let batch = batches.next().expect("the honest cluster commits");
        cluster.submit_transactions(observer, batch.to_vec());
        cluster.run_tick();
        messages.extend(
            cluster.in_flight.iter().map(|sent| (get_message_kind(&sent.message), sent.message.clone())),
        );
        // Validator 3 has to repair every block.
        cluster.in_flight.retain(|sent| {
            let has_transactions = matches!(
                sent.message,
                Message::Gossip(_) | Message::Propagation(PropagationMessage::Fragments { .. })
            );
            !(has_transactions && sent.to == ValidatorIndex(3))
        });
    }
    let (mut node, evidence) = (cluster.nodes.swap_remove(0), build_evidence());
    node.workers.evidence.insert_evidence(evidence).unwrap();
    let chunk_request = SyncRequest::Chunk { height: Height(6), index: 0 };
    for request in [
        SyncRequest::Block(Height(2)),
        SyncRequest::BlockProof(Height(2)),
        SyncRequest::Manifest,
        chunk_request,
    ] {
        let response = node.workers.serving.handle_request(request);
        let exchange = [Message::SyncRequest(request), Message::SyncResponse(response)];
        messages.extend(exchange.map(|message| (get_message_kind(&message), message)));
    }
    let (reader, mut state) = (&node.workers.block_reader, GENESIS_STATE.clone());
    let replay_height = |height| {
        let (block, certified) =
            (reader.read_block(height).ok()??.block, reader.read_certified_header(height).ok()??);
        let (overlay, output) = execute_block::<Exchange>(&state, &block).unwrap();
        state.apply_overlay(overlay, &certified.certificate).unwrap();
        let contents = (block, output.receipts.clone());
        Some((height, RecordedHeight { certified, contents, state: state.clone() }))
    };
    let heights = (1..).map(Height).map_while(replay_height).collect();
    Recording { messages, disk: node.disk.take_snapshot(), heights, evidence }
}

impl Recording {
    pub fn get_last_height(&self) -> (Height, &RecordedHeight) {
        self.heights.last_key_value().map(|(height, recorded)| (*height, recorded)).unwrap()
    }
}
