//! Tells origins and proposers, from committed state, which transactions can pay their fee. Nothing here affects
//! the validity or the result of a block.

use foldhash::{HashMap, HashMapExt};
use jonquil_state::{Application, BlockDebits, DraftVerdicts, FeeVerdict, OverlayBuilder, ScanCounts, State};
use jonquil_types::{Address, Block, Funding, Transaction, VerifiedTransaction, hash_parts};

use crate::budget::{MAX_BLOCK_SKIPS, RESERVE_DIVISOR, compute_reserve_share};
use crate::execution::Request;
use crate::ledger::Ledger;
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{DEPOSIT_KEY, OrderOrigin, build_balance_key};
use crate::{Delegation, Exchange, Operation, ParametersQuery, QUOTE_ASSET, Query, Side};

/// Orders of other markets that the search for one transaction's removal may always skip. That costs less than its
/// signature check.
const TRANSACTION_SKIP_ALLOWANCE: u32 = 64;

/// Returns the most that `item`, which is no batch, can take from the free balance of asset 0.
fn compute_max_debit(item: &Operation) -> u128 {
    match *item {
        Operation::Transfer { asset: QUOTE_ASSET, amount, .. }
        | Operation::Burn { asset: QUOTE_ASSET, amount } => amount.into(),
        Operation::Place { side: Side::Buy, price, quantity, .. }
        | Operation::Replace { price, quantity, .. } => price.saturating_mul(quantity).into(),
        _ => 0,
    }
}

/// Charges both a trade key and its account, which needs no read of the grant.
fn add_debit(
    debits: &mut BlockDebits,
    fee: u64,
    deposit: u128,
    Request { signer, payload, is_skip, .. }: &Request,
) {
    if *is_skip {
        return;
    }
    let items = payload.iter().flat_map(|payload| payload.operation.get_items());
    let compute_debit =
        |item: &Operation| compute_max_debit(item) + deposit * u128::from(item.count_max_deposits());
    let amount = u128::from(fee) + items.map(compute_debit).sum::<u128>();
    *debits.amounts.entry(*signer).or_default() += amount;
    let Ok(payload) = payload else { return };
    if let Some(delegation) = payload.delegation {
        *debits.amounts.entry(delegation.account).or_default() += amount;
    }
    if let Operation::GrantKey { key } | Operation::RevokeKey { key } = payload.operation {
        debits.changed_grants.insert((*signer, key));
    }
}

/// An ancestor is summed without the state, which has the amount of the deposit.
fn add_deposit_count(debits: &mut BlockDebits, Request { signer, payload, .. }: &Request) {
    let Ok(payload) = payload else { return };
    let account = payload.delegation.map_or(*signer, |delegation| delegation.account);
    let counts = payload.operation.get_items().iter().map(Operation::count_max_deposits);
    *debits.deposit_counts.entry(account).or_default() += counts.sum::<u64>();
}

pub(crate) fn sum_debits(block: &Block, fee: u64) -> BlockDebits {
    let mut debits = BlockDebits::for_block(block);
    debits.deposit_counts.reserve(block.get_transactions().len());
    for batch in block.get_transactions().chunks(PREFETCH_BATCH_LENGTH) {
        batch.iter().for_each(Transaction::prefetch_header);
        for request in batch.iter().map(Request::new) {
            add_debit(&mut debits, fee, 0, &request);
            add_deposit_count(&mut debits, &request);
        }
    }
    debits
}

/// Returns for each transaction of `block` whether it pays `fee` even if every earlier operation takes the most that
/// it can, and nothing is credited.
fn check_bounds(
    ledger: &mut Ledger,
    ancestors: &[(&Block, &BlockDebits)],
    block: &Block,
    fee: u64,
) -> Vec<bool> {
    let (transactions, mut debits) = (block.get_transactions(), BlockDebits::for_block(block));
    let deposit = u128::from(ledger.get_entry::<u64>(DEPOSIT_KEY).unwrap_or(0));
    let mut balances = HashMap::with_capacity(transactions.len());
    let mut verdicts = Vec::with_capacity(transactions.len());
    visit_requests(ledger, transactions, |ledger, request, payer| {
        let balance = *balances.entry(payer).or_insert_with(|| {
            let mut debit: u128 = ancestors.iter().map(|(_, debits)| debits.get_amount(&payer)).sum();
            if deposit > 0 {
                let counts = ancestors.iter().filter_map(|(_, debits)| debits.deposit_counts.get(&payer));
                debit += deposit * u128::from(counts.sum::<u64>());
            }
            ledger.get_balance(payer, QUOTE_ASSET).free.saturating_sub(debit)
        });
        let is_grant_changed = |Delegation { account, .. }| {
            let mut all_debits = ancestors.iter().map(|(_, debits)| *debits).chain([&debits]);
            all_debits.any(|debits| debits.changed_grants.contains(&(account, request.signer)))
        };
        let delegation = request.payload.as_ref().ok().and_then(|payload| payload.delegation);
        let is_covered = request.is_skip || balance >= debits.get_amount(&payer) + u128::from(fee);
        verdicts.push(is_covered && !delegation.is_some_and(is_grant_changed));
        add_debit(&mut debits, fee, deposit, request);
    });
    verdicts
}

/// Calls `visit` with each of `transactions` and its payer, and overlaps the cache misses of the balances.
fn visit_requests(
    ledger: &mut Ledger,
    transactions: &[impl std::borrow::Borrow<Transaction>],
    mut visit: impl FnMut(&mut Ledger, &Request, Address),
) {
    for batch in transactions.chunks(PREFETCH_BATCH_LENGTH) {
        batch.iter().for_each(|item| item.borrow().prefetch_header());
        let requests = batch.iter().map(|item| Request::new(item.borrow()));
        let requests: Vec<_> = requests.map(|request| (ledger.find_payer(&request).0, request)).collect();
        ledger
            .overlay
            .prefetch_keys(requests.iter().map(|(payer, _)| build_balance_key(*payer, QUOTE_ASSET)));
        requests.iter().for_each(|(payer, request)| visit(ledger, request, *payer));
    }
}

pub(crate) fn get_fee(state: &State) -> u64 {
    ParametersQuery.read_state(state).map_or(0, |parameters| parameters.fee)
}

fn compute_skip_limit(ScanCounts { total, by_payer }: &ScanCounts, payer: Address) -> u32 {
    let share =
        compute_reserve_share(MAX_BLOCK_SKIPS).saturating_sub(by_payer.get(&payer).copied().unwrap_or(0));
    let reserve = (MAX_BLOCK_SKIPS + MAX_BLOCK_SKIPS / RESERVE_DIVISOR).saturating_sub(*total);
    MAX_BLOCK_SKIPS.saturating_sub(*total).max(share.min(reserve))
}

/// Nobody pays for these reads, and commits wait for them. So only a payer whose balance is below the fee gets a search
/// beyond the allowance, and all such searches of one height have the limit and the reserve of one block.
pub(crate) fn read_funding(
    state: &State,
    transactions: &[VerifiedTransaction],
    scan_counts: &mut ScanCounts,
) -> Vec<Funding> {
    let fee = get_fee(state);
    let mut overlay = OverlayBuilder::with_capacity(state, transactions.len());
    let mut items = Vec::with_capacity(transactions.len());
    visit_requests(&mut Ledger::new(&mut overlay), transactions, |ledger, request, payer| {
        let payload = request.payload.as_ref().ok().filter(|_| ledger.find_payer(request).1);
        let operation = payload.map(|payload| &payload.operation);
        let transfer_amount = match operation {
            Some(&Operation::Transfer { asset: QUOTE_ASSET, to, amount }) if to != payer => amount,
            Some(&Operation::Burn { asset: QUOTE_ASSET, amount }) => amount,
            _ => 0,
        };
        let balance = ledger.get_balance(payer, QUOTE_ASSET).free;
        let shared_limit = if balance < fee.into() { compute_skip_limit(scan_counts, payer) } else { 0 };
        let grant_id = payload.and_then(|payload| payload.delegation).map_or(0, |it| it.grant_id);
        (ledger.account, ledger.order_origin) =
            (payer, OrderOrigin { valid_from: request.valid_from, grant_id });
        let mut skip_limit = TRANSACTION_SKIP_ALLOWANCE + shared_limit;
        let removed_key =
            operation.and_then(|operation| ledger.find_removed_key(payer, operation, &mut skip_limit));
        if skip_limit < shared_limit {
            scan_counts.total += shared_limit - skip_limit;
            *scan_counts.by_payer.entry(payer).or_default() += shared_limit - skip_limit;
        }
        let removal = removed_key.map(|key| hash_parts(&[&key]));
        items.push(Funding { payer, balance, transfer_amount, removal });
    });
    items
}

pub(crate) fn find_changed_grants(ancestors: &[(&Block, &BlockDebits)], block: &Block) -> Vec<bool> {
    let debits = sum_debits(block, 0);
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
    let mut overlay = OverlayBuilder::with_capacity(state, block.get_transactions().len());
    let verdicts = check_bounds(&mut Ledger::new(&mut overlay), ancestors, block, get_fee(state));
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
    let mut overlay = OverlayBuilder::with_capacity(state, block.get_transactions().len());
    let covered_flags = check_bounds(&mut Ledger::new(&mut overlay), ancestors, block, get_fee(state));
    if is_fee_current(ancestors) && !covered_flags.contains(&false) {
        return vec![FeeVerdict::Paid; covered_flags.len()];
    }
    ancestors.iter().for_each(|(ancestor, _)| drop(Exchange::execute_block(ancestor, &mut overlay)));
    let mut verdicts = DraftVerdicts::default();
    Exchange::execute_filtered_block(block, &mut overlay, |transaction, execute_transaction| {
        verdicts.check_transaction(transaction, execute_transaction);
    });
    verdicts.into_list()
}
