//! A chain without consensus, whose random blocks have every kind of content, and the writer that indexes it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jonquil_exchange::*;
use jonquil_indexer::{SourceBlock, Writer, WriterConfig};
use jonquil_types::testing::build_genesis;
use jonquil_types::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chain::{Chain, build_session_transaction, build_timed_transaction, get_address};
use crate::server::Postgres;

/// Account 0 gets the fees, 1 is an issuer and a sponsor, 2 and 3 can afford only a few fees, and 7 has no allocation.
pub const ACCOUNT_COUNT: u64 = 8;
const TRADE_KEY_ACCOUNT: u64 = 7;
/// 2027-01-01.
pub const START_TIME: Timestamp = Timestamp(1_798_761_600_000_000);

pub struct Fixture {
    pub server: Postgres,
    pub config: WriterConfig,
    pub chain: Chain,
    pub blocks: Vec<SourceBlock>,
    pub random: ChaCha8Rng,
    pub block_interval: Duration,
}

fn build_chain() -> Chain {
    let get_amount = |account| if account == 2 || account == 3 { 150 } else { u64::MAX };
    let allocations =
        (0..7).flat_map(|account| (0..3).map(move |asset| (account, asset, get_amount(account))));
    Chain::new(10, allocations)
}

pub fn build_asset_setting(asset: AssetId, symbol: &str, decimals: u8) -> Setting {
    Setting::Asset(asset, AssetDefinition { symbol: symbol.into(), decimals, issuer: Some(get_address(1)) })
}

impl Fixture {
    pub fn new(seed: u64) -> Self {
        let (server, mut chain) = (Postgres::start_server(), build_chain());
        let genesis = build_genesis(0, 1, Duration::from_millis(40), chain.state.get_root());
        (chain.block_id, chain.time) = (genesis.compute_chain_id().to_genesis_block_id(), START_TIME);
        let config = WriterConfig {
            database: server.get_url().parse().unwrap(),
            genesis,
            read_genesis_state: Arc::new(|| Ok(build_chain().state)),
            partition_interval: Duration::from_secs(6 * 3600),
            retention: None,
        };
        let (random, block_interval) = (ChaCha8Rng::seed_from_u64(seed), Duration::from_secs(20));
        Self { server, config, chain, blocks: Vec::new(), random, block_interval }
    }

    /// Lists market 2 with a price scale, and sets trading fees, a deposit and a step fee.
    pub fn add_settings_block(&mut self) {
        self.chain.settings = Some(vec![
            build_asset_setting(0, "USD", 2),
            build_asset_setting(3, "NEW", 3),
            Setting::Market(MarketSizes { market: 2, tick_size: 10, lot_size: 10 }),
            Setting::PriceScale(2, 100),
            Setting::TradingFees { market: 0, maker_fee_ppm: -20_000, taker_fee_ppm: 50_000 },
            Setting::TradingFees { market: 2, maker_fee_ppm: 30_000, taker_fee_ppm: 40_000 },
            Setting::Deposit(3),
            Setting::StepFee(1),
        ]);
        self.add_random_block();
    }

    fn draw_order_operation(&mut self) -> Operation {
        let random = &mut self.random;
        let market = random.random_range(0..3);
        // Few IDs, so that blocks reuse them.
        let [order_id, new_order_id] = [(); 2].map(|()| *[0, 1, 2, 3, u64::MAX].choose(random).unwrap());
        let [price, quantity] = [(); 2].map(|()| 10 * random.random_range(1..6));
        match random.random_range(0..30) {
            0..16 => Operation::Place {
                market,
                order_id,
                side: *[Side::Buy, Side::Sell].choose(random).unwrap(),
                price,
                quantity,
                time_in_force: {
                    use TimeInForce::*;
                    *[Gtc, Gtc, Gtc, Ioc, PostOnly, Fok].choose(random).unwrap()
                },
            },
            16..19 => Operation::build_replacement(market, order_id, price, quantity),
            19..22 => {
                Operation::Replace { market, order_id, new_order_id, price, quantity, post_only: false }
            }
            22..24 => Operation::Reduce { market, order_id, quantity },
            24..28 => Operation::Cancel { market, order_id },
            28 => {
                Operation::CancelAll { market: random.random_bool(0.5).then_some(market), from_order_id: 0 }
            }
            _ => Operation::ScheduleCancel {
                deadline: random.random_bool(0.3).then_some(self.chain.time + self.block_interval),
            },
        }
    }

    fn draw_transaction(&mut self) -> Transaction {
        let [mut signer, other] = [(); 2].map(|()| self.random.random_range(0..ACCOUNT_COUNT));
        let (to, asset) = (get_address(other), self.random.random_range(0..4));
        let is_large = other > 3 && other != TRADE_KEY_ACCOUNT && self.random.random_bool(0.2);
        let amount = if is_large { u64::MAX / 3 } else { self.random.random_range(1..200) };
        // Some are signed before an earlier transaction, which voids them.
        let valid_from = self.chain.time.0 - self.random.random_range(0..1000);
        let operation = match self.random.random_range(0..40) {
            0 => return build_session_transaction(signer, valid_from, 0, &[]),
            1 => return build_timed_transaction(signer, valid_from, &[200, 0, 255]),
            2..7 => Operation::Transfer { to, asset, amount },
            7..9 => {
                signer = 1;
                Operation::Mint { to, asset, amount }
            }
            9 => Operation::Burn { asset, amount: amount % 100 },
            10 => Operation::GrantKey { key: get_address(TRADE_KEY_ACCOUNT) },
            11 => {
                signer = 1;
                Operation::GrantAllowance { account: to, limit: 100 }
            }
            12..18 => Operation::Batch {
                mode: *[BatchMode::PerItem, BatchMode::AllOrNothing].choose(&mut self.random).unwrap(),
                items: (0..self.random.random_range(1..5)).map(|_| self.draw_order_operation()).collect(),
            },
            _ => self.draw_order_operation(),
        };
        let memos: [&[u8]; 4] = [b"", b"=1+1", b"\0\xff\n\",;", b"invoice"];
        let payload = Payload {
            sponsor: self.random.random_bool(0.15).then(|| get_address(1)),
            delegation: (signer == TRADE_KEY_ACCOUNT).then_some(Delegation { account: to, grant_id: 1 }),
            operation,
            memo: memos.choose(&mut self.random).unwrap().to_vec(),
        };
        build_timed_transaction(signer, valid_from, &payload.to_bytes())
    }

    pub fn add_random_block(&mut self) {
        self.chain.time = self.chain.time + self.block_interval;
        let transactions = (0..self.random.random_range(0..60)).map(|_| self.draw_transaction()).collect();
        let (block, has_change) = (self.chain.build_raw_block(transactions), self.chain.settings.is_some());
        self.chain.commit_block(&block);
        self.blocks.push(SourceBlock {
            block: Arc::new(block),
            receipts: self.chain.last_output.as_ref().unwrap().receipts.clone(),
            state_root: self.chain.state.get_root(),
            parameters: has_change.then(|| self.chain.run_query(ChainParametersQuery::default())),
        });
    }

    pub async fn open_writer(&self) -> Writer {
        Writer::open_database(self.config.clone()).await.unwrap()
    }

    /// Writes the blocks that `writer` asks for, in runs of random lengths.
    pub async fn write_blocks(&mut self, mut writer: Writer) -> Writer {
        while let Some(blocks @ [_, ..]) = self.blocks.get(writer.get_next_height().0 as usize - 1..) {
            let block_count = self.random.random_range(1..12).min(blocks.len());
            writer = writer.write_blocks(blocks[..block_count].to_vec()).await.unwrap();
        }
        writer
    }

    /// Compares the balances and the open orders with the state.
    pub fn assert_state(&self) {
        let (mut balances, mut orders) = (BTreeSet::new(), BTreeSet::new());
        for address in (0..ACCOUNT_COUNT).map(get_address) {
            let account = hex::encode(address.0);
            for AssetBalance { asset, free, held } in self.chain.run_query(AccountQuery { address }).balances
            {
                balances.extend((free + held > 0).then(|| format!("{account} {asset} {}", free + held)));
            }
            for it in
                self.chain.run_query(OpenOrdersQuery { address, after_order_id: None, limit: 1000 }).orders
            {
                let OpenOrder { order_id, market, side, price, quantity, time_in_force } = it;
                orders.insert(format!(
                    "{account} {order_id} {market} {side} {price} {quantity} {time_in_force}"
                ));
            }
        }
        let query_set = |sql| BTreeSet::from_iter(self.server.query_lines(sql));
        let height = self.chain.state.get_height();
        let sql = "SELECT encode(account, 'hex'), asset, balance FROM balances WHERE balance <> 0";
        assert_eq!(query_set(sql), balances, "height {height}");
        let sql =
            "SELECT encode(account, 'hex'), order_id, market, side, price, remaining_quantity, time_in_force
            FROM open_orders";
        assert_eq!(query_set(sql), orders, "height {height}");
    }
}
