//! Wires the library's actors together, once for each dissemination mode.

use std::sync::Arc;

use anyhow::Result;
use commonware_broadcast::buffered;
use commonware_coding::ReedSolomon;
use commonware_consensus::marshal::coding::types::{CodedBlock, coding_config_for_participants};
use commonware_consensus::marshal::coding::{Coding, Marshaled, MarshaledConfig, shards};
use commonware_consensus::marshal::standard::{Deferred, Standard};
use commonware_consensus::types::coding::Commitment;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::{Committable, Digest, Digested, Digestible};
use commonware_runtime::Supervisor;
use commonware_runtime::tokio::Context;
use commonware_utils::NZUsize;

use crate::application::{Application, ApplicationState};
use crate::block::{Block, BlockDigest, BlockHasher, Mode};
use crate::stack::{Committee, EPOCHER, MAILBOX_SIZE, Stack};

/// Blocks, or shards of each peer, that a validator buffers before consensus names them.
const BUFFERED_BLOCKS: usize = 16;

type Code = ReedSolomon<BlockHasher>;

#[derive(Clone)]
struct Coded;

impl Mode for Coded {
    type Commitment = Commitment<Block<Self>, Code, BlockHasher>;
}

#[derive(Clone)]
struct Whole;

impl Mode for Whole {
    type Commitment = BlockDigest;
}

pub async fn start_coded_validator(
    context: &Context,
    state: &Arc<ApplicationState>,
    committee: &Committee,
) -> Result<()> {
    type Variant = Coding<Block<Coded>, Code, BlockHasher, PublicKey>;
    let strategy = &state.strategy;
    let (stack, channels) = Stack::start_network::<Coded, Variant>(context, state, committee)?;
    let coding_config = coding_config_for_participants(committee.keys.len() as u16);
    // `Commitment::EMPTY` has an invalid coding configuration, so a block that holds it cannot be decoded.
    let parent = (BlockDigest::EMPTY, BlockDigest::EMPTY, BlockDigest::EMPTY, coding_config);
    let genesis = Block::build_genesis(committee.get_public_key(0), parent.into());
    let genesis = Digested::compute(genesis, strategy).await;
    let genesis = Arc::new(CodedBlock::encode(genesis, coding_config, strategy).await);
    let genesis_commitment = genesis.commitment();
    let (engine, shards) = shards::Engine::new(
        context.child("shards"),
        shards::Config {
            scheme_provider: stack.provider.clone(),
            blocker: stack.oracle.clone(),
            block_codec_config: state.transactions.len(),
            strategy: strategy.clone(),
            mailbox_size: MAILBOX_SIZE,
            peer_buffer_size: NZUsize!(2 * BUFFERED_BLOCKS),
            records: NZUsize!(BUFFERED_BLOCKS + 2 * state.arguments.optimistic_views as usize),
            peer_provider: stack.oracle.clone(),
        },
    );
    engine.start(channels.blocks);
    let marshal = stack.start_marshal::<Coded, Variant>(genesis, shards.clone(), channels.backfill).await?;
    let automaton = Marshaled::new(
        context.child("marshaled"),
        MarshaledConfig {
            application: Application::<Coded>::new(state.clone()),
            marshal,
            shards,
            scheme_provider: stack.provider.clone(),
            strategy: strategy.clone(),
            epocher: EPOCHER,
        },
    );
    stack.start_consensus(automaton, genesis_commitment, channels.consensus).await;
    Ok(())
}

pub async fn start_whole_block_validator(
    context: &Context,
    state: &Arc<ApplicationState>,
    committee: &Committee,
) -> Result<()> {
    type Variant = Standard<Block<Whole>>;
    let (stack, channels) = Stack::start_network::<Whole, Variant>(context, state, committee)?;
    let genesis = Block::build_genesis(committee.get_public_key(0), BlockDigest::EMPTY);
    let genesis = Digested::compute(genesis, &state.strategy).await;
    let genesis_digest = genesis.digest();
    let (engine, buffer) = buffered::Engine::new(
        context.child("broadcast"),
        buffered::Config {
            public_key: committee.get_public_key(state.arguments.index),
            mailbox_size: MAILBOX_SIZE,
            // The cache is per sender and is never emptied, so its size multiplies by the validator count.
            deque_size: state.arguments.optimistic_views as usize + 2,
            priority: false,
            codec_config: state.transactions.len(),
            peer_provider: stack.oracle.clone(),
            strategy: state.strategy.clone(),
        },
    );
    engine.start(channels.blocks);
    let marshal = stack.start_marshal::<Whole, Variant>(genesis, buffer, channels.backfill).await?;
    let application = Application::<Whole>::new(state.clone());
    let automaton = Deferred::new(context.child("deferred"), application, marshal, EPOCHER);
    stack.start_consensus(automaton, genesis_digest, channels.consensus).await;
    Ok(())
}
