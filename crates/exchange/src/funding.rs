//! Tells origins and proposers, from committed state, which transactions can pay their fee. Nothing here affects
//! the validity or the result of a block.

use foldhash::{HashMap, HashSet};
use jonquil_state::{Application, OverlayBuilder, State};
use jonquil_types::{Address, Block, Funding, PublicKey, Transaction, VerifiedTransaction, hash_parts};

use crate::execution::Request;
use crate::ledger::Ledger;
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::build_balance_key;
use crate::{Exchange, FailureReason, Operation, ParametersQuery, QUOTE_ASSET, Query, Receipt, Side};

/// A lower bound on each payer's free balance through a sequence of transactions: every operation takes the
/// most that it can, and nothing is credited.
#[derive(Default)]
struct BalanceBounds {
    fee: u128,
    /// Only for the payers of the block that is checked.
    balances: HashMap<Address, u128>,
    /// The account and the trade key of each grant and revocation so far.
    changed_grants: HashSet<(Address, PublicKey)>,
}

/// Returns the most that `item`, which is no batch, can take from the free balance of asset 0.
fn compute_max_debit(item: &Operation) -> u128 {
    match *item {
        Operation::Transfer { asset: QUOTE_ASSET, amount, .. } => amount.into(),
        Operation::Place { side: Side::Buy, price, quantity, .. }
        | Operation::Replace { price, quantity, .. } => price.saturating_mul(quantity).into(),
        _ => 0,
    }
}

impl BalanceBounds {
    /// Reads the balances of the payers of `block`, and returns the payer of each transaction.
    fn load_payers(&mut self, ledger: &mut Ledger, block: &Block) -> Vec<Address> {
        let mut payers = Vec::with_capacity(block.get_transactions().len());
        self.balances.reserve(block.get_transactions().len());
        visit_requests(ledger, block.get_transactions(), |ledger, _, payer| {
            self.balances.entry(payer).or_insert_with(|| ledger.get_balance(payer, QUOTE_ASSET).free);
            payers.push(payer);
        });
        payers
    }

    fn charge_ancestor(&mut self, ancestor: &Block) {
        for batch in ancestor.get_transactions().chunks(PREFETCH_BATCH_LENGTH) {
            batch.iter().for_each(Transaction::prefetch_header);
            batch.iter().for_each(|transaction| self.charge_request(&Request::new(transaction)));
        }
    }

    /// Returns for each transaction of `block` whether it pays its fee whatever the operations do.
    fn charge_block(&mut self, block: &Block, payers: &[Address]) -> Vec<bool> {
        let charge_transaction = |(transaction, payer)| {
            let request = Request::new(transaction);
            let delegation = request.payload.as_ref().ok().and_then(|payload| payload.delegation);
            let is_covered = self.balances[payer] >= self.fee
                && delegation.is_none_or(|it| !self.changed_grants.contains(&(it.account, request.signer)));
            self.charge_request(&request);
            is_covered
        };
        block.get_transactions().iter().zip(payers).map(charge_transaction).collect()
    }

    /// Charges both a trade key and its account, which needs no read of the grant.
    fn charge_request(&mut self, Request { signer, payload, .. }: &Request) {
        let items = payload.iter().flat_map(|payload| payload.operation.get_items());
        let debit = self.fee + items.map(compute_max_debit).sum::<u128>();
        let mut charge_address = |address: &Address| {
            if let Some(balance) = self.balances.get_mut(address) {
                *balance = balance.saturating_sub(debit);
            }
        };
        charge_address(signer);
        let Ok(payload) = payload else { return };
        if let Some(delegation) = &payload.delegation {
            charge_address(&delegation.account);
        }
        if let Operation::GrantKey { key } | Operation::RevokeKey { key } = payload.operation {
            self.changed_grants.insert((*signer, key));
        }
    }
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

pub(crate) fn read_funding(state: &State, transactions: &[VerifiedTransaction]) -> Vec<Funding> {
    let mut overlay = OverlayBuilder::with_capacity(state, transactions.len());
    let mut items = Vec::with_capacity(transactions.len());
    visit_requests(&mut Ledger::new(&mut overlay), transactions, |ledger, request, payer| {
        let payload = request.payload.as_ref().ok().filter(|_| ledger.find_payer(request).1);
        let operation = payload.map(|payload| &payload.operation);
        let transfer_amount = match operation {
            Some(&Operation::Transfer { asset: QUOTE_ASSET, to, amount }) if to != payer => amount,
            _ => 0,
        };
        let removed_key = operation.and_then(|operation| ledger.find_removed_key(payer, operation));
        let (balance, removal) =
            (ledger.get_balance(payer, QUOTE_ASSET).free, removed_key.map(|key| hash_parts(&[&key])));
        items.push(Funding { payer, balance, transfer_amount, removal });
    });
    items
}

/// The bounds settle nearly every block with one read per payer. If they leave a fee in doubt, the blocks are
/// executed, because only that shows what a cancel releases or a trade credits.
pub(crate) fn find_unpaid(state: &State, ancestors: &[&Block], block: &Block) -> Vec<bool> {
    let mut overlay = OverlayBuilder::with_capacity(state, block.get_transactions().len());
    let mut bounds = BalanceBounds { fee: get_fee(state).into(), ..Default::default() };
    let payers = bounds.load_payers(&mut Ledger::new(&mut overlay), block);
    ancestors.iter().for_each(|ancestor| bounds.charge_ancestor(ancestor));
    let verdicts = bounds.charge_block(block, &payers);
    if !verdicts.contains(&false) {
        return vec![false; verdicts.len()];
    }
    ancestors.iter().for_each(|ancestor| drop(Exchange::execute_block(ancestor, &mut overlay)));
    let is_unpaid = |(receipt, is_covered): (&[u8], bool)| {
        match Receipt::from_bytes(receipt).ok().and_then(|receipt| receipt.get_failure_reason()) {
            Some(FailureReason::InsufficientFee) => true,
            // This receipt does not say whether the signer has paid.
            Some(FailureReason::UnauthorizedKey) => !is_covered,
            _ => false,
        }
    };
    Exchange::execute_block(block, &mut overlay).iter_receipts().zip(verdicts).map(is_unpaid).collect()
}
