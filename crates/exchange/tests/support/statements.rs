//! Follows balances as an accountant does: from history entries, fills and fee incomes alone.

use std::collections::BTreeMap;

use jonquil_exchange::*;
use jonquil_types::{Address, Block};

use super::{Chain, get_address};

/// Free plus held by asset, without zeros.
type Totals = BTreeMap<AssetId, i128>;

pub struct Statements {
    totals: BTreeMap<Address, Totals>,
    /// Those of the next block.
    parameters: ChainParameters,
}

fn read_totals(chain: &Chain, address: Address) -> Totals {
    let balances = chain.run_query(AccountQuery { address }).balances;
    balances.iter().map(|it| (it.asset, (it.free + it.held) as i128)).filter(|it| it.1 != 0).collect()
}

fn list_changes(
    chain: &Chain,
    block: &Block,
    parameters: &ChainParameters,
    address: Address,
) -> Vec<(AssetId, i128)> {
    let mut changes = Vec::new();
    for ((index, transaction), linked) in
        (0..).zip(block.get_transactions()).zip(chain.list_linked_receipts())
    {
        if linked.find_link(transaction, address).is_none() {
            continue;
        }
        let [paid, sent] =
            [linked.get_payer(transaction), transaction.get_signer()].map(|it| i128::from(it == address));
        changes.push((QUOTE_ASSET, -paid * i128::from(chain.get_charges(index).unwrap().fee)));
        if linked.receipt.get_failure_reason().is_none() {
            let (asset, amount, sign) =
                match Payload::from_bytes(transaction.get_payload()).unwrap().operation {
                    Operation::Transfer { to, asset, amount } => {
                        (asset, amount, i128::from(to == address) - sent)
                    }
                    Operation::Mint { to, asset, amount } => (asset, amount, i128::from(to == address)),
                    Operation::Burn { asset, amount } => (asset, amount, -sent),
                    _ => continue,
                };
            changes.push((asset, sign * i128::from(amount)));
        }
    }
    for (market, bytes) in iter_market_topics(&chain.last_output.as_ref().unwrap().receipts.events) {
        let events = MarketEvents::from_bytes(bytes).unwrap();
        for trade in events.trades.iter().filter(|_| events.find_link(address).is_some()) {
            let value = parameters
                .find_market(market)
                .unwrap()
                .rules
                .compute_quote_amount(trade.price, trade.quantity);
            let (quote, base) = ((QUOTE_ASSET, value as i128), (market + 1, i128::from(trade.quantity)));
            let (to_taker, to_maker) =
                if trade.maker_side == Side::Buy { (quote, base) } else { (base, quote) };
            let FillFees { taker_fee, maker_fee, maker_rebate } = trade.fees;
            if trade.taker == address {
                changes.extend([(to_taker.0, to_taker.1 - i128::from(taker_fee)), (to_maker.0, -to_maker.1)]);
            } else if trade.maker == address {
                changes.push((to_maker.0, to_maker.1 - i128::from(maker_fee)));
                changes.push((to_taker.0, i128::from(maker_rebate) - to_taker.1));
            }
        }
    }
    let incomes = chain.list_fee_incomes().into_iter().filter(|income| income.account == address);
    changes.extend(incomes.map(|income| (income.asset, income.amount as i128)));
    changes
}

impl Statements {
    /// Starts from the current balances of `accounts`.
    pub fn new(chain: &Chain, accounts: impl Iterator<Item = u64>) -> Self {
        let totals =
            accounts.map(get_address).map(|address| (address, read_totals(chain, address))).collect();
        Self { totals, parameters: chain.run_query(ChainParametersQuery::default()) }
    }

    /// Adds `block`, which is the last of `chain`, and compares each total with the state.
    pub fn reconcile_block(&mut self, chain: &Chain, block: &Block) {
        let parameters =
            std::mem::replace(&mut self.parameters, chain.run_query(ChainParametersQuery::default()));
        for (&address, totals) in &mut self.totals {
            for (asset, change) in list_changes(chain, block, &parameters, address) {
                *totals.entry(asset).or_default() += change;
            }
            totals.retain(|_, total| *total != 0);
            assert_eq!(*totals, read_totals(chain, address), "account {address}");
        }
    }
}
