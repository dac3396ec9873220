//! Follows balances as an accountant does: from history entries, fills and fee incomes alone.

use std::collections::BTreeMap;

use jonquil_exchange::*;
use jonquil_types::{Address, Block};

use super::{Chain, get_address};

/// Free plus held by asset, without zeros.
type Totals = BTreeMap<AssetId, i128>;

pub struct Statements(BTreeMap<Address, Totals>);

fn read_totals(chain: &Chain, address: Address) -> Totals {
    let balances = chain.run_query(AccountQuery { address }).balances;
    balances.iter().map(|it| (it.asset, (it.free + it.held) as i128)).filter(|it| it.1 != 0).collect()
}

fn list_changes(chain: &Chain, block: &Block, address: Address) -> Vec<(AssetId, i128)> {
    let mut changes = Vec::new();
    for ((index, transaction), linked) in
        (0..).zip(block.get_transactions()).zip(chain.list_linked_receipts())
    {
        if linked.find_link(transaction, address).is_none() {
            continue;
        }
        let sent = i128::from(linked.get_sender(transaction) == address);
        changes.push((QUOTE_ASSET, -sent * i128::from(chain.get_charges(index).unwrap().fee)));
        if linked.receipt.get_failure_reason().is_none() {
            let (asset, amount, sign) =
                match Payload::from_bytes(transaction.get_payload()).unwrap().operation {
                    Operation::Transfer { to, asset, amount } => {
                        (asset, amount, i128::from(to == address) - sent)
                    }
                    Operation::Mint { to, asset, amount } => (asset, amount, i128::from(to == address)),
                    Operation::Burn { asset, amount } => (asset, amount, -1),
                    _ => continue,
                };
            changes.push((asset, sign * i128::from(amount)));
        }
    }
    for (market, bytes) in iter_market_topics(&chain.last_output.as_ref().unwrap().receipts.events) {
        let events = MarketEvents::from_bytes(bytes).unwrap();
        for trade in events.trades.iter().filter(|_| events.find_link(address).is_some()) {
            let maker_sign = i128::from(trade.maker == address) - i128::from(trade.taker == address);
            let bought = i128::from(trade.quantity)
                * if trade.maker_side == Side::Buy { maker_sign } else { -maker_sign };
            changes.extend([(market + 1, bought), (QUOTE_ASSET, -bought * i128::from(trade.price))]);
        }
    }
    let incomes = chain.list_fee_incomes().into_iter().filter(|income| income.account == address);
    changes.extend(incomes.map(|income| (income.asset, income.amount as i128)));
    changes
}

impl Statements {
    /// Starts from the current balances of `accounts`.
    pub fn new(chain: &Chain, accounts: impl Iterator<Item = u64>) -> Self {
        Self(accounts.map(get_address).map(|address| (address, read_totals(chain, address))).collect())
    }

    /// Adds `block`, which is the last of `chain`, and compares each total with the state.
    pub fn reconcile_block(&mut self, chain: &Chain, block: &Block) {
        for (&address, totals) in &mut self.0 {
            for (asset, change) in list_changes(chain, block, address) {
                *totals.entry(asset).or_default() += change;
            }
            totals.retain(|_, total| *total != 0);
            assert_eq!(*totals, read_totals(chain, address), "account {address}");
        }
    }
}
