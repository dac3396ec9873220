//! A chain of blocks without consensus, shared by the tests and the benchmark.
#![allow(dead_code, reason = "each test binary uses a subset")]

mod statements;

use std::sync::Arc;

use jonquil_exchange::*;
use jonquil_state::{
    Application, BlockDebits, FeeVerdict, OverlayBuilder, State, WriteSetTree, execute_block,
};
use jonquil_types::*;
#[allow(unused_imports, reason = "each test binary uses a subset")]
pub use statements::Statements;

pub struct Chain {
    pub state: State,
    /// The rules version of the next block.
    pub rules_version: RulesVersion,
    /// The time of the next block.
    pub time: Timestamp,
    /// The settings of the next block's parameter change, if it has one.
    pub settings: Option<Vec<Setting>>,
    pub block_id: BlockId,
    pub last_output: Option<Arc<ExecutionOutput>>,
}

pub type Entries = Vec<(Vec<u8>, Vec<u8>)>;

/// Keys from this first byte on belong to consensus.
const FIRST_RESERVED_TAG: u8 = 240;

fn list_overlay_entries(overlay: &mut OverlayBuilder) -> Entries {
    let mut entries = Entries::new();
    for tag in 0..FIRST_RESERVED_TAG {
        entries.extend(overlay.iter_prefix(&[tag], &[tag]).map(|(key, value)| (key.into(), value.into())));
    }
    entries
}

pub fn find_unpaid(state: &State, ancestors: &[(&Block, &BlockDebits)], draft: &Block) -> Vec<FeeVerdict> {
    WriteSetTree::default().find_unpaid::<Exchange>(ancestors, draft, state).unwrap()
}

pub fn get_address(account: u64) -> Address {
    PublicKey(hash_value("address", &account).0)
}

pub fn build_transaction(account: u64, payload: &[u8]) -> Transaction {
    build_timed_transaction(account, 0, payload)
}

/// The signature is all zeros, because execution does not verify it.
pub fn build_timed_transaction(account: u64, valid_from: u64, payload: &[u8]) -> Transaction {
    let envelope = encode_value(&(1u8, get_address(account), 0u64, valid_from, valid_from + 1));
    let mut transaction = Transaction::from_bytes(&[&envelope, payload, &[0; 64]].concat()).unwrap();
    transaction.store_profile(Exchange::profile_payload);
    let (cost, priority) = (compute_cost(payload), classify_payload(payload));
    let is_removal = priority == Priority::High && Exchange::is_removal(payload);
    assert_eq!(transaction.get_profile(), Some(PayloadProfile { cost, priority, is_removal }));
    transaction
}

/// As [`build_timed_transaction`], in session 0 of `account`.
pub fn build_session_transaction(
    account: u64,
    valid_from: u64,
    after_offset: u32,
    payload: &[u8],
) -> Transaction {
    let envelope = encode_value(&(2u8, get_address(account), 0u64, valid_from, valid_from + 1, after_offset));
    Transaction::from_bytes(&[&envelope, payload, &[0; 64]].concat()).unwrap()
}

pub fn build_order(order_id: u64, side: Side, price: u64, quantity: u64) -> Operation {
    Operation::Place { market: 0, order_id, side, price, quantity, time_in_force: TimeInForce::Gtc }
}

pub fn build_cancel(order_id: u64) -> Operation {
    Operation::Cancel { market: 0, order_id }
}

pub fn build_replacement(order_id: u64, new_order_id: u64, price: u64) -> Operation {
    Operation::Replace { market: 0, order_id, new_order_id, price, quantity: 1, post_only: false }
}

pub fn build_batch(mode: BatchMode, items: &[Operation]) -> Operation {
    Operation::Batch { mode, items: items.to_vec() }
}

pub fn build_parameter_change(settings: &[Setting]) -> ParameterChange {
    ParameterChange { block_interval_us: None, settings: encode_settings(settings) }
}

/// Three assets and two markets; account 0 receives the fees.
pub fn build_parameters(fee: u64) -> Parameters {
    Parameters { asset_count: 3, market_count: 2, fee, fee_account: get_address(0) }
}

impl Chain {
    /// Each of `allocations` is `(account, asset, amount)`.
    pub fn new(fee: u64, allocations: impl IntoIterator<Item = (u64, AssetId, u64)>) -> Self {
        Self::with_limits(fee, StateLimits::DEFAULT, allocations)
    }

    pub fn with_limits(
        fee: u64,
        limits: StateLimits,
        allocations: impl IntoIterator<Item = (u64, AssetId, u64)>,
    ) -> Self {
        Self::with_deposit(fee, limits, 0, allocations)
    }

    pub fn with_deposit(
        fee: u64,
        limits: StateLimits,
        deposit: u64,
        allocations: impl IntoIterator<Item = (u64, AssetId, u64)>,
    ) -> Self {
        let allocations = allocations.into_iter().map(|(account, asset, amount)| Allocation {
            address: get_address(account),
            asset,
            amount,
        });
        let state =
            build_limited_genesis_state(build_parameters(fee), limits, deposit, allocations.collect())
                .unwrap();
        let (rules_version, time) = (RulesVersion::LATEST, Timestamp(0));
        Self { state, rules_version, time, settings: None, block_id: BlockId::default(), last_output: None }
    }

    /// Selects the last rules under which a replacement can change the order ID.
    pub fn with_renamings(self) -> Self {
        Self { rules_version: RulesVersion::V6, ..self }
    }

    /// Applies `settings` to the genesis state.
    pub fn with_settings(self, settings: &[Setting]) -> Self {
        Self { state: apply_genesis_settings(self.state, settings).unwrap(), ..self }
    }

    pub fn build_block(&self, operations: impl IntoIterator<Item = (u64, impl Into<Payload>)>) -> Block {
        let transactions = operations
            .into_iter()
            .map(|(account, operation)| build_transaction(account, &operation.into().to_bytes()));
        self.build_raw_block(transactions.collect())
    }

    /// Each of `operations` is `(account, valid_from, operation)`.
    pub fn build_timed_block(
        &self,
        operations: impl IntoIterator<Item = (u64, u64, impl Into<Payload>)>,
    ) -> Block {
        let transactions = operations.into_iter().map(|(account, valid_from, operation)| {
            build_timed_transaction(account, valid_from, &operation.into().to_bytes())
        });
        self.build_raw_block(transactions.collect())
    }

    pub fn build_raw_block(&self, transactions: Vec<Transaction>) -> Block {
        let height = self.state.get_height() + 1;
        let position =
            BlockPosition { height, parent_id: self.block_id, time: self.time, ..Default::default() };
        let validator_change = self.settings.as_deref().map(|settings| {
            let committee = testing::build_genesis(0, 1, Default::default(), Hash::default()).to_committee();
            let change = ValidatorChange::from_parameters(&committee, build_parameter_change(settings));
            Arc::new(SignedChange { change, approvals: Vec::new() })
        });
        Block::new(
            position,
            BlockMetadata { rules_version: self.rules_version, validator_change, ..Default::default() },
            transactions,
        )
    }

    pub fn commit_block(&mut self, block: &Block) -> Vec<Receipt> {
        let (overlay, output) = execute_block::<Exchange>(&self.state, block).unwrap();
        let ballot = Ballot::Precommit(Some(overlay.get_decision()));
        let vote = Vote { height: block.get_height(), round: Round(0), ballot };
        self.state.apply_overlay(overlay, &Certificate { vote, signatures: Vec::new() }).unwrap();
        (self.block_id, self.settings) = (block.get_id(), None);
        self.last_output = Some(output.clone());
        output.receipts.iter_receipts().map(|bytes| Receipt::from_bytes(bytes).unwrap()).collect()
    }

    pub fn commit_operations(
        &mut self,
        operations: impl IntoIterator<Item = (u64, impl Into<Payload>)>,
    ) -> Vec<Receipt> {
        self.commit_block(&self.build_block(operations))
    }

    pub fn commit_timed(&mut self, account: u64, valid_from: u64, operation: impl Into<Payload>) -> Receipt {
        self.commit_block(&self.build_timed_block([(account, valid_from, operation)])).remove(0)
    }

    pub fn commit_settings(&mut self, settings: &[Setting]) {
        self.settings = Some(settings.to_vec());
        self.commit_block(&self.build_raw_block(Vec::new()));
    }

    pub fn sum_debits(&self, block: &Block) -> BlockDebits {
        Exchange::sum_debits(block, &Exchange::read_debit_rates(&self.state))
    }

    /// Checks a child of the last block.
    pub fn check_draft(&self, draft: &Block) -> Vec<FeeVerdict> {
        find_unpaid(&self.state, &[], draft)
    }

    /// Marks each transaction that the check removes from `draft`.
    pub fn find_omitted(&self, draft: &Block) -> Vec<bool> {
        self.check_draft(draft).into_iter().map(|verdict| verdict != FeeVerdict::Paid).collect()
    }

    pub fn list_order_ids(&self, account: u64) -> Vec<OrderId> {
        let query = OpenOrdersQuery { address: get_address(account), after_order_id: None, limit: 1000 };
        self.run_query(query).orders.iter().map(|order| order.order_id).collect()
    }

    /// Returns the entries of the exchange, without those of consensus, which every block changes.
    pub fn list_entries(&self) -> Entries {
        list_overlay_entries(&mut OverlayBuilder::new(&self.state))
    }

    /// Returns the entries after a block that changes only the history: a malformed payload of each of `accounts`.
    pub fn compute_unchanged_entries(&self, accounts: &[u64]) -> Entries {
        let block =
            self.build_raw_block(accounts.iter().map(|account| build_transaction(*account, &[])).collect());
        let mut overlay = OverlayBuilder::new(&self.state);
        Exchange::execute_block(&block, &mut overlay);
        list_overlay_entries(&mut overlay)
    }

    pub fn list_linked_receipts(&self) -> Vec<LinkedReceipt> {
        let receipts = &self.last_output.as_deref().unwrap().receipts;
        receipts.iter_receipts().map(|bytes| LinkedReceipt::from_bytes(bytes).unwrap()).collect()
    }

    /// Returns the events of `market` in the last block, through a proof.
    pub fn verify_events(&self, market: MarketId) -> MarketEvents {
        let ExecutionOutput { result, receipts } = self.last_output.as_deref().unwrap();
        let proof = receipts.events.build_tree().build_proof(market.into());
        let bytes = receipts.events.get_events(market.into());
        verify_market_events(result.events_root, market, bytes, &proof).unwrap()
    }

    /// Returns the charges of the transaction at `index` in the last block.
    pub fn get_charges(&self, index: u32) -> Option<Charges> {
        self.get_role_charges(ChargeRole::Payer, index)
    }

    pub fn get_role_charges(&self, role: ChargeRole, index: u32) -> Option<Charges> {
        let events = &self.last_output.as_deref().unwrap().receipts.events;
        role.decode_charges(events.get_events(get_charges_topic(index)), index).unwrap()
    }

    pub fn list_order_ends(&self, market: MarketId) -> Vec<OrderEnd> {
        let events = &self.last_output.as_deref().unwrap().receipts.events;
        OrderEnd::decode_list(events.get_events(get_order_ends_topic(market))).unwrap()
    }

    pub fn list_fee_incomes(&self) -> Vec<FeeIncome> {
        let events = &self.last_output.as_deref().unwrap().receipts.events;
        FeeIncome::decode_list(events.get_events(FEE_INCOME_TOPIC)).unwrap()
    }

    /// Answers through a proof, and checks that the direct read agrees.
    pub fn run_query<Q: Query<Answer: PartialEq + std::fmt::Debug>>(&self, query: Q) -> Q::Answer {
        let answer = query.verify_answer(self.state.get_root(), &query.prove_answer(&self.state)).unwrap();
        assert_eq!(answer, query.read_state(&self.state).unwrap());
        answer
    }
}
