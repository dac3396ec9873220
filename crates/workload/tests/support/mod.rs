//! A chain that executes and certifies blocks with no consensus.

use std::sync::Arc;
use std::time::Duration;

use jonquil_exchange::Exchange;
use jonquil_state::{State, execute_block};
use jonquil_types::testing::{build_genesis, derive_account_key, sign_certificate, sign_transaction};
use jonquil_types::{
    Ballot, Block, BlockId, BlockPosition, CertifiedHeader, Decision, ExecutionOutput, ExecutionResult,
    Genesis, Header, Round, Timestamp, Transaction, ValidatorIndex, Vote,
};
use jonquil_workload::trace::TraceRecord;
use jonquil_workload::{Allocations, GeneratorConfig, LoadOptions};

pub const BLOCK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct TestChain {
    pub genesis: Genesis,
    pub state: State,
    parent_id: BlockId,
    pub time: Timestamp,
    nonce: u64,
}

pub fn build_config(account_count: u32, rate: u32) -> GeneratorConfig {
    LoadOptions { accounts: account_count, rate, ..LoadOptions::default() }
        .to_generator_config(BLOCK_INTERVAL)
}

impl TestChain {
    pub fn new(account_count: u32) -> Self {
        let state = Allocations::for_generator(account_count).unwrap().build_genesis_state(0).unwrap();
        let genesis = build_genesis(0, 4, BLOCK_INTERVAL, state.get_root());
        let parent_id = genesis.compute_chain_id().to_genesis_block_id();
        Self { genesis, state, parent_id, time: Timestamp(1_000_000), nonce: 0 }
    }

    /// Returns `None` for a read.
    pub fn sign_record(&mut self, record: &TraceRecord) -> Option<Transaction> {
        let payload = record.to_payload(|to| derive_account_key(0, to.into()).get_public_key())?.to_bytes();
        self.nonce += 1;
        Some(sign_transaction(
            self.genesis.compute_chain_id(),
            record.account.into(),
            self.nonce,
            self.time,
            &payload,
        ))
    }

    pub fn certify_header(&self, header: Header, result: ExecutionResult) -> CertifiedHeader {
        let decision = Decision { block_id: header.compute_id(), result_hash: result.compute_hash() };
        let vote =
            Vote { height: header.height, round: header.round, ballot: Ballot::Precommit(Some(decision)) };
        let certificate =
            sign_certificate(0, self.genesis.compute_chain_id(), vote, (0..3).map(ValidatorIndex));
        CertifiedHeader { header, result, certificate }
    }

    pub fn commit_block(
        &mut self,
        transactions: Vec<Transaction>,
    ) -> (Block, Arc<ExecutionOutput>, CertifiedHeader) {
        self.time = self.time + BLOCK_INTERVAL;
        let position = BlockPosition {
            height: self.state.get_height() + 1,
            round: Round(0),
            proposer: ValidatorIndex(0),
            parent_id: self.parent_id,
            time: self.time,
        };
        let block = Block::new(position, Default::default(), transactions);
        let (overlay, output) = execute_block::<Exchange>(&self.state, &block).unwrap();
        let certified = self.certify_header(block.get_header().clone(), output.result);
        self.state.apply_overlay(overlay, &certified.certificate).unwrap();
        self.parent_id = block.get_id();
        (block, output, certified)
    }
}
