//! Tells origins and proposers, from committed state, which transactions can pay their fee. Nothing here affects
//! the validity or the result of a block.

mod ceilings;

use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use jonquil_state::{
    ACCUMULATOR_KEY, Application, BlockDebits, DebitRates, DraftVerdicts, FeeBounds, FeeVerdict,
    OverlayBuilder, State,
};
use jonquil_types::{
    Address, AllowanceFunding, Block, Funding, PublicKey, RulesVersion, Transaction, VerifiedTransaction,
    hash_parts,
};

use self::ceilings::BalanceCeilings;
use crate::budget::MAX_PAID_STEPS;
use crate::execution::Request;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{
    Balance, DEPOSIT_KEY, MARKET_RULES_TAG, OrderOrigin, STEP_FEE_KEY, build_balance_key, decode_value,
    get_key_suffix,
};
use crate::unpaid_removal::execute_removal_trial;
use crate::{
    Delegation, Exchange, MarketId, MarketRules, Operation, ParametersQuery, QUOTE_ASSET, Query, Side,
};

/// The transactions that are decoded during one access to main memory.
const LOOKAHEAD_COUNT: usize = 8;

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
    ceilings: &BalanceCeilings,
    Request { signer, payload, is_skip, .. }: &Request,
) {
    if *is_skip {
        return;
    }
    let items = payload.iter().flat_map(|payload| {
        let account = payload.delegation.map_or(*signer, |delegation| delegation.account);
        payload.operation.get_items().iter().filter(move |item| !ceilings.is_overdraft(&account, item))
    });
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
    sum_possible_debits(block, rates, &BalanceCeilings::default())
}

fn sum_possible_debits(block: &Block, rates: &DebitRates, ceilings: &BalanceCeilings) -> BlockDebits {
    let mut debits = BlockDebits::for_block(block);
    iter_requests(block.get_transactions())
        .for_each(|request| add_debit(&mut debits, rates, ceilings, &request));
    debits
}

/// Returns for each transaction of `block` whether it pays its fee even if every earlier operation takes the most that
/// it can, and nothing is credited.
fn check_bounds(state: &State, ancestors: &[(&Block, &BlockDebits)], block: &Block) -> Vec<bool> {
    let covered_flags = check_debits(state, ancestors, block, &BalanceCeilings::default());
    if !covered_flags.contains(&false) {
        return covered_flags;
    }
    let uncovered = block.get_transactions().iter().zip(&covered_flags).filter(|it| !it.1);
    let blocks = ancestors.iter().map(|it| it.0);
    let ceilings = BalanceCeilings::compute_for(
        uncovered.map(|it| it.0.get_signer()),
        state,
        blocks.clone().chain([block]),
    );
    if ceilings.is_empty() {
        return covered_flags;
    }
    let rates = read_debit_rates(state);
    let debits =
        Vec::from_iter(blocks.clone().map(|ancestor| sum_possible_debits(ancestor, &rates, &ceilings)));
    check_debits(state, &Vec::from_iter(blocks.zip(&debits)), block, &ceilings)
}

/// [`check_bounds`] for the debits of `ancestors`, and those of `block` that `ceilings` allow.
fn check_debits(
    state: &State,
    ancestors: &[(&Block, &BlockDebits)],
    block: &Block,
    ceilings: &BalanceCeilings,
) -> Vec<bool> {
    let (transaction_count, mut debits) = (block.get_transactions().len(), BlockDebits::for_block(block));
    let (rates, mut overlay) = (&read_debit_rates(state), OverlayBuilder::new(state));
    let ledger = &mut Ledger::new(&mut overlay);
    ledger.fee = rates.fee;
    let (mut payers, mut payer_indexes) = (Vec::new(), HashMap::with_capacity(transaction_count / 2));
    let sum_ancestors =
        |address| ancestors.iter().map(|(_, debits)| debits.get_amount(&address)).sum::<u128>();
    // Returns the index of the payer and the balance that it needs, or `None` if no balance suffices.
    let compute_requirement = |request: Request| {
        ledger.select_payer(&request, ledger.find_account(&request));
        let payer = ledger.get_payer();
        let payer_index = *payer_indexes.entry(payer).or_insert_with(|| {
            payers.push(payer);
            payers.len() as u32 - 1
        });
        let is_allowed = read_allowance(ledger).is_none_or(|(address, amount)| {
            u128::from(amount) >= sum_ancestors(address) + debits.get_amount(&address) + u128::from(rates.fee)
        });
        let is_grant_changed = |Delegation { account, .. }| {
            let mut all_debits = ancestors.iter().map(|(_, debits)| *debits).chain([&debits]);
            all_debits.any(|debits| debits.changed_grants.contains(&(account, request.signer)))
        };
        let delegation = request.payload.as_ref().ok().and_then(|payload| payload.delegation);
        let min_balance = if request.is_skip { 0 } else { debits.get_amount(&payer) + u128::from(rates.fee) };
        let is_certain = is_allowed && !delegation.is_some_and(is_grant_changed);
        add_debit(&mut debits, rates, ceilings, &request);
        is_certain.then_some((payer_index, min_balance))
    };
    let requirements = Vec::from_iter(iter_requests(block.get_transactions()).map(compute_requirement));
    let balances = Vec::from_iter(
        iter_free_balances(state, &payers).map(|(payer, free)| free.saturating_sub(sum_ancestors(*payer))),
    );
    let is_covered = |(payer_index, min_balance)| balances[payer_index as usize] >= min_balance;
    requirements.into_iter().map(|requirement| requirement.is_some_and(is_covered)).collect()
}

/// Yields each of `payers` with its free balance of asset 0, and overlaps the cache misses.
fn iter_free_balances<'a>(
    state: &'a State,
    payers: &'a [Address],
) -> impl Iterator<Item = (&'a Address, u128)> {
    payers.chunks(PREFETCH_BATCH_LENGTH).flat_map(|batch| {
        let keys = Vec::from_iter(batch.iter().map(|payer| build_balance_key(*payer, QUOTE_ASSET)));
        let decode_free = |bytes| Balance::decode_value(bytes).expect(SCHEMA_INVARIANT).0.free;
        Vec::from_iter(
            batch
                .iter()
                .zip(state.list_values(&keys))
                .map(|(payer, value)| (payer, value.map_or(0, decode_free))),
        )
    })
}

/// [`check_debits`] for transactions whose order is not known yet.
pub(crate) fn add_fee_bounds(
    state: &State,
    transactions: &[Transaction],
    rates: &DebitRates,
    bounds: &mut FeeBounds,
) {
    let (mut debits, mut overlay) =
        (BlockDebits::for_transaction_count(transactions.len()), OverlayBuilder::new(state));
    let (ledger, mut payers) =
        (&mut Ledger::new(&mut overlay), HashSet::with_capacity(transactions.len() / 2));
    ledger.fee = rates.fee;
    for request in iter_requests(transactions).filter(|request| !request.is_skip) {
        ledger.select_payer(&request, ledger.find_account(&request));
        payers.insert(ledger.get_payer());
        if let Some((address, amount)) = read_allowance(ledger) {
            bounds.add_limit(&address, amount.into());
        }
        if let Some(delegation) = request.payload.as_ref().ok().and_then(|payload| payload.delegation) {
            bounds.add_used_grant(delegation.account, request.signer);
        }
        add_debit(&mut debits, rates, &BalanceCeilings::default(), &request);
    }
    bounds.add_debits(&debits);
    iter_free_balances(state, &Vec::from_iter(payers))
        .for_each(|(payer, free)| bounds.add_limit(payer, free));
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
    mut visit: impl FnMut(&mut Ledger, &Request),
) {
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
    let mut ledger = Ledger::new(&mut overlay);
    ledger.load_parameters(RulesVersion::LATEST);
    // Before the first block of rules version 5, the state may lack the counts and indexes that execution needs.
    let can_execute = ledger.fee > 0 && state.get_value(ACCUMULATOR_KEY).is_some();
    visit_requests(&mut ledger, transactions, |ledger, request| {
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
        // A payer with the fee needs its removal only once pending transactions have reserved its balance.
        let removed_key = operation.filter(|operation| operation.is_removal()).and_then(|operation| {
            let former_ids = request.get_former_ids();
            if can_execute
                && (balance < ledger.fee.into() || operation.can_miss_entry() || !former_ids.is_empty())
            {
                execute_removal_trial(state, account, ledger.order_origin, operation, former_ids)
            } else {
                ledger.find_removed_key(operation)
            }
        });
        // Each signer has its own claim, so that a trade key cannot hold that of its owner.
        let removal = removed_key.map(|key| hash_parts(&[&request.signer.0, &key]));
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

/// The bounds settle nearly every block with one read per payer. If they leave a fee in doubt, the block is
/// executed, because only that shows what a cancel releases or a trade credits.
pub(crate) fn find_unpaid(
    state: &State,
    ancestors: &[(&Block, &BlockDebits)],
    block: &Block,
    overlay: &mut OverlayBuilder<'_>,
) -> Vec<FeeVerdict> {
    let covered_flags = check_bounds(state, ancestors, block);
    if is_fee_current(ancestors) && !covered_flags.contains(&false) {
        return vec![FeeVerdict::Paid; covered_flags.len()];
    }
    let mut verdicts = DraftVerdicts::new(Exchange::is_removal);
    // The transactions after the last uncovered one pay, and their effects change no verdict.
    let mut remaining_count = covered_flags
        .iter()
        .rposition(|is_covered| !is_covered || !is_fee_current(ancestors))
        .map_or(0, |index| index + 1);
    Exchange::execute_filtered_block(block, overlay, |transaction, execute_transaction| {
        verdicts.check_transaction(transaction, || {
            if remaining_count > 0 { execute_transaction() } else { FeeVerdict::Paid }
        });
        remaining_count = remaining_count.saturating_sub(1);
    });
    verdicts.into_list()
}
