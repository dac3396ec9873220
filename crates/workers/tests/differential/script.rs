//! The jobs that an engine could give to execution, with the outcomes of the serial executor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jonquil_engine::{ExecutionJob, SnapshotManifest};
use jonquil_exchange::*;
use jonquil_state::{FeeVerdict, State, WriteSetTree, execute_block};
use jonquil_types::*;

use crate::traffic::MARKET_COUNT;

pub const BLOCK_INTERVAL_US: u64 = 4_000_000;

pub type BlockContent = (Vec<Transaction>, Vec<Setting>);

/// A block, with what the serial executor gives for it.
#[derive(Clone)]
pub struct ExpectedBlock {
    pub certified: CertifiedBlock,
    pub output: Arc<ExecutionOutput>,
    /// Those of the block as a draft.
    pub verdicts: Vec<FeeVerdict>,
}

pub struct Script {
    pub genesis: State,
    /// Each has the output of its block, if it has one.
    pub jobs: Vec<(ExecutionJob, Option<Arc<ExecutionOutput>>)>,
    pub chain: BTreeMap<Height, ExpectedBlock>,
    pub committed: State,
    pub covered_cases: BTreeSet<String>,
    /// Covers the result of each block.
    pub digest: Hash,
    committed_id: BlockId,
    /// Each block follows its parent, and has its own state.
    undecided: Vec<(ExpectedBlock, State)>,
    rules_version: RulesVersion,
}

pub fn compute_block_time(height: u64) -> Timestamp {
    Timestamp((height + 100) * BLOCK_INTERVAL_US)
}

fn list_order_ends(output: &ExecutionOutput) -> Vec<OrderEnd> {
    let topics = (0..MARKET_COUNT).map(get_order_ends_topic);
    topics
        .flat_map(|topic| OrderEnd::decode_list(output.receipts.events.get_events(topic)).unwrap())
        .collect()
}

fn describe_case(transaction: &Transaction, receipt: &Receipt) -> String {
    let payload = decode_payload(transaction.get_payload());
    match (receipt, payload) {
        (Receipt::BatchAborted { item_index: 1.., .. }, _) => "rollback".to_owned(),
        (Receipt::CancelledAll { order_count: 2.., .. }, _) => "cancel-all".to_owned(),
        (Receipt::Success { .. }, Ok(PayloadView { delegation: Some(_), .. })) => "trade-key".to_owned(),
        (Receipt::Success { .. }, Ok(PayloadView { operation: Operation::RevokeAllowance { .. }, .. })) => {
            "sponsor".to_owned()
        }
        _ => receipt.get_failure_reason().map(|reason| format!("{reason:?}")).unwrap_or_default(),
    }
}

impl ExpectedBlock {
    pub fn get_block(&self) -> &Arc<Block> {
        &self.certified.block
    }

    fn list_receipts(&self) -> Vec<Receipt> {
        self.output.receipts.iter_receipts().map(|bytes| Receipt::from_bytes(bytes).unwrap()).collect()
    }
}

impl Script {
    pub fn new(genesis: State, rules_version: RulesVersion) -> Self {
        let (jobs, chain, covered_cases, digest, committed_id, undecided) = Default::default();
        let committed = genesis.clone();
        Self {
            genesis,
            jobs,
            chain,
            committed,
            covered_cases,
            digest,
            committed_id,
            undecided,
            rules_version,
        }
    }

    pub fn count_undecided(&self) -> usize {
        self.undecided.len()
    }

    /// Counts in the newest undecided block.
    pub fn count_order_ends(&self, reason: OrderEndReason) -> usize {
        list_order_ends(&self.undecided.last().unwrap().0.output)
            .iter()
            .filter(|end| end.reason == reason)
            .count()
    }

    /// `parent_number` is 0 for the committed block, and otherwise the index of an undecided one plus 1.
    fn build_child(
        &mut self,
        parent_number: usize,
        build_content: impl FnOnce(Timestamp) -> BlockContent,
    ) -> (ExpectedBlock, State) {
        let parent = parent_number.checked_sub(1).map(|index| &self.undecided[index]);
        let (parent_id, mut state) = match parent {
            Some((parent, state)) => (parent.get_block().get_id(), state.clone()),
            None => (self.committed_id, self.committed.clone()),
        };
        let height = state.get_height() + 1;
        // The offset keeps the IDs of empty siblings apart.
        let time = Timestamp(compute_block_time(height.0).0 + self.jobs.len() as u64);
        let (transactions, settings) = build_content(time);
        let validator_change = (!settings.is_empty()).then(|| {
            let committee = testing::build_genesis(0, 1, Default::default(), Hash::default()).to_committee();
            let parameters =
                ParameterChange { block_interval_us: None, settings: encode_settings(&settings) };
            let change = ValidatorChange::from_parameters(&committee, parameters);
            Arc::new(SignedChange { change, approvals: Vec::new() })
        });
        let metadata =
            BlockMetadata { rules_version: self.rules_version, validator_change, ..Default::default() };
        let position = BlockPosition { height, parent_id, time, ..Default::default() };
        let block = Arc::new(Block::new(position, metadata, transactions));
        let verdicts = WriteSetTree::default().find_unpaid::<Exchange>(&[], &block, &state).unwrap();
        let (overlay, output) = execute_block::<Exchange>(&state, &block).unwrap();
        let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(overlay.get_decision())) };
        let certificate = Certificate { vote, signatures: Vec::new() };
        state.apply_overlay(overlay, &certificate).unwrap();
        self.digest = hash_parts(&[&self.digest.0, &output.result.compute_hash().0]);
        self.covered_cases.extend(list_order_ends(&output).iter().map(|end| format!("{:?}", end.reason)));
        let child = ExpectedBlock { certified: CertifiedBlock { block, certificate }, output, verdicts };
        let pairs = child.get_block().get_transactions().iter().zip(child.list_receipts());
        self.covered_cases.extend(pairs.map(|(transaction, receipt)| describe_case(transaction, &receipt)));
        (child, state)
    }

    fn push_execution(&mut self, child: (ExpectedBlock, State)) {
        self.jobs.push((ExecutionJob::Execute(child.0.get_block().clone()), Some(child.0.output.clone())));
        self.undecided.push(child);
    }

    pub fn execute_block(
        &mut self,
        parent_number: usize,
        build_content: impl FnOnce(Timestamp) -> BlockContent,
    ) -> Vec<Receipt> {
        let child = self.build_child(parent_number, build_content);
        let receipts = child.0.list_receipts();
        self.push_execution(child);
        receipts
    }

    /// Returns the undecided blocks that do not descend from the committed one.
    fn take_orphans(&mut self) -> Vec<(ExpectedBlock, State)> {
        let mut known_ids = vec![self.committed_id];
        let is_orphan = |(child, _): &mut (ExpectedBlock, State)| {
            let has_parent = known_ids.contains(&child.get_block().get_header().parent_id);
            known_ids.extend(has_parent.then(|| child.get_block().get_id()));
            !has_parent
        };
        self.undecided.extract_if(.., is_orphan).collect()
    }

    /// With `is_repeated`, a later round executes the block and its descendants again.
    pub fn discard_block(&mut self, choice: u32, is_repeated: bool) {
        let Some(index) = (choice as usize).checked_rem(self.undecided.len()) else { return };
        let discarded = self.undecided.remove(index);
        self.jobs.push((ExecutionJob::Discard(discarded.0.get_block().get_id()), None));
        for child in std::iter::once(discarded).chain(self.take_orphans()).filter(|_| is_repeated) {
            self.push_execution(child);
        }
    }

    fn set_committed(&mut self, (child, state): (ExpectedBlock, State)) {
        (self.committed, self.committed_id) = (state, child.get_block().get_id());
        self.chain.insert(child.get_block().get_height(), child);
        self.take_orphans();
    }

    fn push_commit(&mut self, child: (ExpectedBlock, State)) {
        self.jobs.push((ExecutionJob::Commit(child.0.certified.clone()), Some(child.0.output.clone())));
        self.set_committed(child);
    }

    pub fn commit_child(&mut self, choice: u32) {
        let is_child =
            |index: &usize| self.undecided[*index].0.get_block().get_header().parent_id == self.committed_id;
        let indexes = Vec::from_iter((0..self.undecided.len()).filter(is_child));
        if let Some(index) = (choice as usize).checked_rem(indexes.len()) {
            let child = self.undecided.remove(indexes[index]);
            self.push_commit(child);
        }
    }

    pub fn commit_oldest(&mut self) {
        self.commit_child(0);
    }

    pub fn commit_unexecuted(&mut self, build_content: impl FnOnce(Timestamp) -> BlockContent) {
        let child = self.build_child(0, build_content);
        self.push_commit(child);
    }

    /// Replaces the committed state with that of a new child, through a snapshot.
    pub fn restore_unexecuted(&mut self, build_content: impl FnOnce(Timestamp) -> BlockContent) {
        let (child, state) = self.build_child(0, build_content);
        let (header, certificate) =
            (child.get_block().get_header().clone(), child.certified.certificate.clone());
        let (snapshot, result) = (state.begin_snapshot(), child.output.result);
        let manifest = SnapshotManifest {
            checkpoint: CertifiedHeader { header: header.clone(), result, certificate: certificate.clone() },
            chunk_count: snapshot.get_chunk_count(),
            history_header: header,
            history_certificate: certificate,
        };
        self.jobs.push((ExecutionJob::BeginRestore(Arc::new(manifest)), None));
        for index in 0..snapshot.get_chunk_count() {
            let bytes = encode_value(&snapshot.read_chunk(&state, index).unwrap());
            self.jobs.push((ExecutionJob::RestoreChunk { index, bytes }, None));
        }
        self.jobs.push((ExecutionJob::FinishRestore, None));
        self.set_committed((child, state));
    }
}
