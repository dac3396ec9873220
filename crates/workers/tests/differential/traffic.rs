//! Random transactions of a few accounts with tight balances, which reuse their order IDs.

use jonquil_exchange::*;
use jonquil_state::{Application, State};
use jonquil_types::{Address, PublicKey, Timestamp, Transaction, encode_value, hash_value};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::script::{BLOCK_INTERVAL_US, BlockContent};

pub const MARKET_COUNT: MarketId = 2;

pub struct Traffic {
    /// A quarter as many further accounts have no balance at genesis.
    account_count: u64,
    order_id_count: u64,
    price_count: u64,
    max_transaction_count: usize,
}

fn get_address(account: u64) -> Address {
    PublicKey(hash_value("address", &account).0)
}

/// The signature is all zeros, because execution does not verify it.
pub fn build_transaction(account: u64, valid_from: u64, payload: &[u8]) -> Transaction {
    let envelope = encode_value(&(1u8, get_address(account), 0u64, valid_from, valid_from + 1));
    let mut transaction = Transaction::from_bytes(&[&envelope, payload, &[0; 64]].concat()).unwrap();
    transaction.store_profile(Exchange::profile_payload);
    transaction
}

/// Account 0 receives the fees.
pub fn build_genesis(
    account_count: u64,
    (fee, deposit, limits): (u64, u64, StateLimits),
    mut draw_amount: impl FnMut() -> u64,
) -> State {
    let (asset_count, fee_account) = (MARKET_COUNT + 1, get_address(0));
    let balances = (0..account_count).flat_map(|account| (0..asset_count).map(move |asset| (account, asset)));
    let allocations = balances.map(|(account, asset)| Allocation {
        address: get_address(account),
        asset,
        amount: draw_amount(),
    });
    let parameters = Parameters { asset_count, market_count: MARKET_COUNT, fee, fee_account };
    build_limited_genesis_state(parameters, limits, deposit, allocations.collect()).unwrap()
}

fn choose_item<T: Copy>(rng: &mut ChaCha8Rng, items: &[T]) -> T {
    *items.choose(rng).unwrap()
}

impl Traffic {
    pub fn new(rng: &mut ChaCha8Rng) -> Self {
        // The large blocks engage the helper threads.
        let (account_count, max_transaction_count) =
            choose_item(rng, &[(4, 10), (4, 80), (12, 200), (300, 1500)]);
        let (order_id_count, price_count) = (choose_item(rng, &[4, 12, 300]), choose_item(rng, &[3, 40]));
        Self { account_count, order_id_count, price_count, max_transaction_count }
    }

    pub fn build_state(&self, rng: &mut ChaCha8Rng) -> State {
        let limits = StateLimits {
            max_state_entries: self.account_count * choose_item(rng, &[8, 1000, 1000]),
            max_account_orders: choose_item(rng, &[3, 1000, 1000]),
        };
        let (fee, deposit) = (rng.random_range(0..3), rng.random_range(0..3));
        build_genesis(self.account_count, (fee, deposit, limits), || {
            choose_item(rng, &[30, 2000, 50_000, 1 << 40])
        })
    }

    /// A third of the draws are among three accounts.
    fn draw_account(&self, rng: &mut ChaCha8Rng) -> u64 {
        let count = if rng.random_ratio(1, 3) { 3 } else { self.account_count * 5 / 4 };
        rng.random_range(0..count)
    }

    fn draw_order_operation(&self, rng: &mut ChaCha8Rng, time: Timestamp) -> Operation {
        use TimeInForce::*;
        let [order_id, new_order_id] = [(); 2].map(|()| rng.random_range(0..self.order_id_count));
        let (market, side) =
            (MarketId::from(rng.random_ratio(1, 4)), choose_item(rng, &[Side::Buy, Side::Sell]));
        let price =
            5 + rng.random_range(0..self.price_count) + u64::from(side == Side::Sell) * self.price_count / 2;
        let quantity = rng.random_range(1..8) * choose_item(rng, &[1, 1, 1, 1, 30]);
        match rng.random_range(0..200) {
            0..120 => {
                let time_in_force = choose_item(rng, &[Gtc, Gtc, Gtc, PostOnly, PostOnly, Ioc, Fok]);
                Operation::Place { market, order_id, side, price, quantity, time_in_force }
            }
            120..160 => Operation::Replace {
                market,
                order_id,
                new_order_id,
                price,
                quantity,
                post_only: rng.random(),
            },
            160..185 => Operation::Cancel { market, order_id },
            185..196 => Operation::Reduce { market, order_id, quantity },
            196..199 => Operation::CancelAll {
                market: rng.random::<bool>().then_some(market),
                from_order_id: order_id,
            },
            _ => {
                let deadline = Timestamp(time.0 + rng.random_range(0..8 * BLOCK_INTERVAL_US));
                Operation::ScheduleCancel { deadline: rng.random_ratio(3, 4).then_some(deadline) }
            }
        }
    }

    fn draw_operation(&self, rng: &mut ChaCha8Rng, time: Timestamp) -> Operation {
        let (account, asset) = (get_address(self.draw_account(rng)), choose_item(rng, &[0, 0, 1, 2]));
        let amount = choose_item(rng, &[1, 7, 29, 30, 2000]);
        match rng.random_range(0..100) {
            0..50 => self.draw_order_operation(rng, time),
            50..65 => {
                let (mode, count) = (
                    choose_item(rng, &[BatchMode::PerItem, BatchMode::AllOrNothing]),
                    choose_item(rng, &[2, 4, 30]),
                );
                Operation::Batch {
                    mode,
                    items: (0..count).map(|_| self.draw_order_operation(rng, time)).collect(),
                }
            }
            65..85 => Operation::Transfer { to: account, asset, amount },
            85..87 => Operation::Mint { to: account, asset, amount },
            87..89 => Operation::Burn { asset, amount },
            89..94 => Operation::GrantAllowance { account, limit: amount },
            94 => Operation::RevokeAllowance { account },
            95..99 => Operation::GrantKey { key: account },
            _ => Operation::RevokeKey { key: account },
        }
    }

    fn draw_transaction(&self, rng: &mut ChaCha8Rng, time: Timestamp) -> Transaction {
        let [signer, sponsor, account] = [(); 3].map(|()| self.draw_account(rng));
        let sponsor = rng.random_ratio(1, 4).then(|| get_address(sponsor));
        let delegation = Delegation { account: get_address(account), grant_id: rng.random_range(1..4) };
        let delegation = rng.random_ratio(1, 8).then_some(delegation);
        let payload = Payload { sponsor, delegation, ..self.draw_operation(rng, time).into() }.to_bytes();
        // An old transaction has been overtaken by the cancels of earlier blocks.
        let age = rng.random_range(0..BLOCK_INTERVAL_US) * choose_item(rng, &[0, 0, 0, 1, 6]);
        build_transaction(signer, time.0 - age, &payload[usize::from(rng.random_ratio(1, 100))..])
    }

    fn draw_setting(&self, rng: &mut ChaCha8Rng) -> Setting {
        let (market, number) = (rng.random_range(0..MARKET_COUNT), rng.random_range(0..3));
        match rng.random_range(0..8) {
            0 => Setting::Fee(number),
            1 => Setting::Deposit(number),
            2 => Setting::StepFee(number),
            3 => Setting::TradingFees { market, maker_fee_ppm: -20_000, taker_fee_ppm: 50_000 },
            4 | 5 => {
                Setting::MarketStatus(1, choose_item(rng, &[MarketStatus::Closed, MarketStatus::Active]))
            }
            _ => {
                let (symbol, issuer) = (format!("A{number}"), Some(get_address(number)));
                Setting::Asset(number as AssetId, AssetDefinition { symbol, decimals: 2, issuer })
            }
        }
    }

    pub fn draw_block(&self, rng: &mut ChaCha8Rng, time: Timestamp) -> BlockContent {
        let count = rng.random_range(0..=self.max_transaction_count) * choose_item(rng, &[0, 1, 1, 1, 1, 1]);
        let settings = Vec::from_iter(rng.random_ratio(1, 6).then(|| self.draw_setting(rng)));
        ((0..count).map(|_| self.draw_transaction(rng, time)).collect(), settings)
    }
}
