//! Tells origins and proposers, from committed state, which transactions can pay their fee. Nothing here affects
//! the validity or the result of a block.

use foldhash::{HashMap, HashMapExt};
use jonquil_state::{
    Application, BlockDebits, DebitRates, DraftVerdicts, FeeVerdict, OverlayBuilder, State, map_indexes,
};
use jonquil_types::{
    Address, AllowanceFunding, Block, Funding, PublicKey, Transaction, VerifiedTransaction, hash_parts,
};

use crate::budget::MAX_PAID_STEPS;
use crate::execution::Request;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{
    Balance, DEPOSIT_KEY, MARKET_RULES_TAG, OrderOrigin, STEP_FEE_KEY, build_balance_key, decode_value,
    get_key_suffix,
};
use crate::{
    Delegation, Exchange, MarketId, MarketRules, Operation, ParametersQuery, QUOTE_ASSET, Query, Side,
};

/// The transactions that are decoded during one access to main memory.
const LOOKAHEAD_COUNT: usize = 8;
/// The fee check divides a draft into at most this many parts. Each payer is looked up in every earlier part.
const MAX_PART_COUNT: usize = 4;
/// Transactions for about a millisecond of one core.
const MIN_PART_LENGTH: usize = 2048;

pub(crate) fn read_debit_rates(state: &State) -> DebitRates {
    let read_amount =
        |key| state.get_value(key).map_or(0, |bytes| decode_value(bytes).expect(SCHEMA_INVARIANT));
    let decode_scale = |(key, value)| {
        let rules: MarketRules = decode_value(value).expect(SCHEMA_INVARIANT);
        (MarketId::from_be_bytes(get_key_suffix(key).expect(SCHEMA_INVARIANT)), rules.price_scale)
    };
    let rules = state.iter_from(&[MARKET_RULES_TAG, 0]).take_while(|(key, _)| key[0] == MARKET_RULES_TAG);
    DebitRates {
        fee: get_fee(state),
        step_fee: read_amount(STEP_FEE_KEY),
        deposit: read_amount(DEPOSIT_KEY),
        price_scales: rules.map(decode_scale).collect(),
    }
}

/// Returns the most that `item`, which is no batch, can take from the free balance of asset 0, without charges.
fn compute_max_debit(item: &Operation, rates: &DebitRates) -> u128 {
    match *item {
        Operation::Transfer { asset: QUOTE_ASSET, amount, .. }
        | Operation::Burn { asset: QUOTE_ASSET, amount } => amount.into(),
        Operation::Place { market, side: Side::Buy, price, quantity, .. }
        | Operation::Replace { market, price, quantity, .. } => {
            let price_scale = rates.price_scales.get(&market).copied().unwrap_or(1);
            let rules = MarketRules { price_scale, ..MarketRules::default() };
            rules.compute_quote_amount(price, quantity).min(u64::MAX.into())
        }
        _ => 0,
    }
}

/// Returns the most that `operation` can pay in deposits and step fees.
fn compute_max_charges(operation: &Operation, rates: &DebitRates) -> u128 {
    let deposit_count: u64 = operation.get_items().iter().map(Operation::count_max_deposits).sum();
    let has_steps = rates.step_fee > 0 && operation.count_guaranteed_steps() > 0;
    u128::from(rates.deposit) * u128::from(deposit_count)
        + if has_steps { u128::from(rates.step_fee) * u128::from(MAX_PAID_STEPS) } else { 0 }
}

/// Charges both a trade key and its account, which needs no read of the grant.
fn add_debit(
    debits: &mut BlockDebits,
    rates: &DebitRates,
    Request { signer, payload, is_skip, .. }: &Request,
) {
    if *is_skip {
        return;
    }
    let items = payload.iter().flat_map(|payload| payload.operation.get_items());
    let charges =
        u128::from(rates.fee) + payload.as_ref().map_or(0, |it| compute_max_charges(&it.operation, rates));
    let amount = charges + items.map(|item| compute_max_debit(item, rates)).sum::<u128>();
    debits.add_amount(signer, amount);
    let Ok(payload) = payload else { return };
    if let Some(delegation) = payload.delegation {
        debits.add_amount(&delegation.account, amount);
    }
    if let Operation::GrantKey { key } | Operation::RevokeKey { key } = payload.operation {
        debits.changed_grants.insert((*signer, key));
    }
    if let Some(sponsor) = payload.sponsor {
        let account = payload.delegation.map_or(*signer, |delegation| delegation.account);
        for address in [sponsor, derive_allowance_address(account, sponsor)] {
            debits.add_amount(&address, charges);
        }
    }
    if let Operation::GrantAllowance { account, .. } | Operation::RevokeAllowance { account } =
        payload.operation
    {
        debits.add_amount(&derive_allowance_address(account, *signer), u64::MAX.into());
    }
}

/// Returns the address under which the debits of an allowance are summed.
fn derive_allowance_address(account: Address, sponsor: Address) -> Address {
    PublicKey(hash_parts(&[&account.0, &sponsor.0]).0)
}

/// Decodes each transaction some time after its prefetch.
fn iter_requests(transactions: &[Transaction]) -> impl Iterator<Item = Request<'_>> {
    transactions.iter().zip(LOOKAHEAD_COUNT..).map(|(transaction, upcoming_index)| {
        transactions.get(upcoming_index).inspect(|upcoming| upcoming.prefetch_header());
        Request::new(transaction)
    })
}

pub(crate) fn sum_debits(block: &Block, rates: &DebitRates) -> BlockDebits {
    let mut debits = BlockDebits::for_transactions(block.get_transactions());
    iter_requests(block.get_transactions()).for_each(|request| add_debit(&mut debits, rates, &request));
    debits
}

/// What consecutive transactions of a draft need to pay their fees, if nothing before them takes any funds.
struct PartBounds {
    debits: BlockDebits,
    /// Each payer with its committed free balance.
    balances: Vec<(Address, u128)>,
    /// By transaction: the index in `balances` and the balance that it needs, or `None` if no balance suffices.
    requirements: Vec<Option<(u32, u128)>>,
    /// The index of each sponsored transaction, the address of its allowance, and what its fee leaves of that.
    allowances: Vec<(usize, Address, u128)>,
    /// The index of each delegated transaction, with its account and signer.
    grants: Vec<(usize, (Address, PublicKey))>,
}

impl PartBounds {
    fn new(state: &State, rates: &DebitRates, transactions: &[Transaction]) -> Self {
        let (mut debits, mut overlay) =
            (BlockDebits::for_transactions(transactions), OverlayBuilder::new(state));
        let ledger = &mut Ledger::new(&mut overlay);
        ledger.fee = rates.fee;
        let (mut payers, mut payer_indexes) = (Vec::new(), HashMap::with_capacity(transactions.len() / 2));
        let (mut allowances, mut grants) = (Vec::new(), Vec::new());
        let compute_requirement = |(index, request): (usize, Request)| {
            ledger.select_payer(&request, ledger.find_account(&request));
            let payer = ledger.get_payer();
            let payer_index = *payer_indexes.entry(payer).or_insert_with(|| {
                payers.push(payer);
                payers.len() as u32 - 1
            });
            let mut is_certain = true;
            if let Some((address, amount)) = read_allowance(ledger) {
                let remainder =
                    u128::from(amount).checked_sub(debits.get_amount(&address) + u128::from(rates.fee));
                is_certain &= remainder.is_some();
                allowances.extend(remainder.map(|remainder| (index, address, remainder)));
            }
            if let Some(Delegation { account, .. }) =
                request.payload.as_ref().ok().and_then(|it| it.delegation)
            {
                is_certain &= !debits.changed_grants.contains(&(account, request.signer));
                grants.push((index, (account, request.signer)));
            }
            let min_balance =
                if request.is_skip { 0 } else { debits.get_amount(&payer) + u128::from(rates.fee) };
            add_debit(&mut debits, rates, &request);
            is_certain.then_some((payer_index, min_balance))
        };
        let requirements = Vec::from_iter(iter_requests(transactions).enumerate().map(compute_requirement));
        Self { debits, balances: read_balances(state, &payers), requirements, allowances, grants }
    }

    /// Returns for each transaction whether it pays its fee after `earlier_debits`.
    fn check_requirements(&self, earlier_debits: &[&BlockDebits]) -> Vec<bool> {
        let sum_earlier =
            |address| earlier_debits.iter().map(|debits| debits.get_amount(address)).sum::<u128>();
        let balances =
            Vec::from_iter(self.balances.iter().map(|(payer, free)| free.saturating_sub(sum_earlier(payer))));
        let is_covered = |(payer_index, min_balance)| balances[payer_index as usize] >= min_balance;
        let mut covered_flags = Vec::from_iter(self.requirements.iter().map(|it| it.is_some_and(is_covered)));
        for (index, address, remainder) in &self.allowances {
            covered_flags[*index] &= *remainder >= sum_earlier(address);
        }
        for (index, grant) in &self.grants {
            covered_flags[*index] &=
                !earlier_debits.iter().any(|debits| debits.changed_grants.contains(grant));
        }
        covered_flags
    }
}

fn read_balances(state: &State, payers: &[Address]) -> Vec<(Address, u128)> {
    let mut balances = Vec::with_capacity(payers.len());
    for batch in payers.chunks(PREFETCH_BATCH_LENGTH) {
        let keys = Vec::from_iter(batch.iter().map(|payer| build_balance_key(*payer, QUOTE_ASSET)));
        balances.extend(batch.iter().zip(state.list_values(&keys)).map(|(payer, value)| {
            (*payer, value.map_or(0, |bytes| Balance::decode_value(bytes).expect(SCHEMA_INVARIANT).0.free))
        }));
    }
    balances
}

/// Returns for each transaction of `block` whether it pays its fee even if every earlier operation takes the most that
/// it can, and nothing is credited. The next proposal waits for this, so the helper threads share a large block.
fn check_bounds(state: &State, ancestors: &[(&Block, &BlockDebits)], block: &Block) -> Vec<bool> {
    let (rates, transactions) = (&read_debit_rates(state), block.get_transactions());
    let chunks =
        Vec::from_iter(transactions.chunks(transactions.len().div_ceil(MAX_PART_COUNT).max(MIN_PART_LENGTH)));
    let parts = map_indexes(chunks.len(), |index| PartBounds::new(state, rates, chunks[index]));
    let debits = Vec::from_iter(
        ancestors.iter().map(|(_, debits)| *debits).chain(parts.iter().map(|part| &part.debits)),
    );
    map_indexes(parts.len(), |index| parts[index].check_requirements(&debits[..ancestors.len() + index]))
        .concat()
}

/// Returns the address and the available amount of the allowance that pays for the current transaction.
fn read_allowance(ledger: &Ledger) -> Option<(Address, u64)> {
    let (account, sponsor) = (ledger.account, ledger.sponsor?);
    Some((
        derive_allowance_address(account, sponsor),
        ledger.find_allowance(account, sponsor)?.get_available_amount(),
    ))
}

/// Calls `visit` with each of `transactions` once its payer is selected, and overlaps the cache misses of the balances.
fn visit_requests(
    ledger: &mut Ledger,
    transactions: &[impl std::borrow::Borrow<Transaction>],
    fee: u64,
    mut visit: impl FnMut(&mut Ledger, &Request),
) {
    ledger.fee = fee;
    for batch in transactions.chunks(PREFETCH_BATCH_LENGTH) {
        batch.iter().for_each(|item| item.borrow().prefetch_header());
        let requests = batch.iter().map(|item| Request::new(item.borrow()));
        let requests: Vec<_> = requests.map(|request| (ledger.find_account(&request), request)).collect();
        ledger
            .overlay
            .prefetch_keys(requests.iter().map(|((account, _), _)| build_balance_key(*account, QUOTE_ASSET)));
        for (account, request) in &requests {
            ledger.select_payer(request, *account);
            visit(ledger, request);
        }
    }
}

pub(crate) fn get_fee(state: &State) -> u64 {
    ParametersQuery.read_state(state).map_or(0, |parameters| parameters.fee)
}

pub(crate) fn read_funding(state: &State, transactions: &[VerifiedTransaction]) -> Vec<Funding> {
    let mut overlay = OverlayBuilder::with_capacity(state, transactions.len());
    let mut items = Vec::with_capacity(transactions.len());
    visit_requests(&mut Ledger::new(&mut overlay), transactions, get_fee(state), |ledger, request| {
        let (payer, account) = (ledger.get_payer(), ledger.account);
        let allowance = read_allowance(ledger).map(|(address, available_amount)| {
            let account_balance = ledger.get_balance(account, QUOTE_ASSET).free;
            AllowanceFunding { address, available_amount, account, account_balance }
        });
        let payload = request.payload.as_ref().ok().filter(|_| ledger.find_account(request).1);
        let operation = payload.map(|payload| &payload.operation);
        let transfer_amount = match operation {
            Some(&Operation::Transfer { asset: QUOTE_ASSET, to, amount }) if to != account => amount,
            Some(&Operation::Burn { asset: QUOTE_ASSET, amount }) => amount,
            _ => 0,
        };
        let balance = ledger.get_balance(payer, QUOTE_ASSET).free;
        let grant_id = payload.and_then(|payload| payload.delegation).map_or(0, |it| it.grant_id);
        ledger.order_origin = OrderOrigin { valid_from: request.valid_from, grant_id };
        let removed_key = operation.and_then(|operation| ledger.find_removed_key(operation));
        let removal = removed_key.map(|key| hash_parts(&[&key]));
        items.push(Funding { payer, balance, transfer_amount, removal, allowance });
    });
    items
}

pub(crate) fn find_changed_grants(ancestors: &[(&Block, &BlockDebits)], block: &Block) -> Vec<bool> {
    let debits = sum_debits(block, &DebitRates::default());
    let is_changed = |Request { signer, payload, .. }| {
        let mut all_debits = ancestors.iter().map(|(_, debits)| *debits).chain([&debits]);
        let delegation = payload.ok().and_then(|payload| payload.delegation);
        delegation
            .is_some_and(|it| all_debits.any(|debits| debits.changed_grants.contains(&(it.account, signer))))
    };
    block.get_transactions().iter().map(Request::new).map(is_changed).collect()
}

fn is_fee_current(ancestors: &[(&Block, &BlockDebits)]) -> bool {
    ancestors.iter().all(|(item, _)| item.get_metadata().get_parameter_change().is_none())
}

pub(crate) fn find_uncertain(
    state: &State,
    ancestors: &[(&Block, &BlockDebits)],
    block: &Block,
) -> Vec<bool> {
    let verdicts = check_bounds(state, ancestors, block);
    let is_fee_current = is_fee_current(ancestors);
    let items = verdicts.into_iter().zip(block.get_transactions());
    items.map(|(is_covered, item)| !(is_covered && (is_fee_current || item.is_skip()))).collect()
}

/// The bounds settle nearly every block with one read per payer. If they leave a fee in doubt, the blocks are
/// executed, because only that shows what a cancel releases or a trade credits.
pub(crate) fn find_unpaid(
    state: &State,
    ancestors: &[(&Block, &BlockDebits)],
    block: &Block,
) -> Vec<FeeVerdict> {
    let covered_flags = check_bounds(state, ancestors, block);
    if is_fee_current(ancestors) && !covered_flags.contains(&false) {
        return vec![FeeVerdict::Paid; covered_flags.len()];
    }
    let mut overlay = OverlayBuilder::with_capacity(state, block.get_transactions().len());
    ancestors.iter().for_each(|(ancestor, _)| drop(Exchange::execute_block(ancestor, &mut overlay)));
    let mut verdicts = DraftVerdicts::default();
    Exchange::execute_filtered_block(block, &mut overlay, |transaction, execute_transaction| {
        verdicts.check_transaction(transaction, execute_transaction);
    });
    verdicts.into_list()
}
