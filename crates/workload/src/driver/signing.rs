//! Turns a trace record into a request that is ready to send.

use std::time::Duration;

use jonquil_client::build_default_window;
use jonquil_exchange::MarketId;
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Address, ChainId, SigningKey, Timestamp, Transaction};
use parking_lot::Mutex;

use crate::trace::{TraceOperation, TraceRecord};

/// Deriving a key costs as much as a signature. A new key evicts the one in its slot.
const KEY_CACHE_SLOTS: usize = 1 << 16;

pub(super) struct Request {
    pub at_us: u64,
    pub region: u32,
    pub endpoint: u32,
    pub account: u32,
    pub content: RequestContent,
}

pub(super) enum RequestContent {
    Transaction(Transaction),
    Read(Query),
}

pub(super) enum Query {
    Account(Address),
    Book { market: MarketId, depth: u32 },
}

/// Shared by the signing threads.
pub(super) struct Signer {
    network_seed: u64,
    chain_id: ChainId,
    started_at: Timestamp,
    keys: Vec<Mutex<Option<(u32, SigningKey)>>>,
}

impl Signer {
    pub fn new(network_seed: u64, chain_id: ChainId, started_at: Timestamp) -> Self {
        let keys = (0..KEY_CACHE_SLOTS).map(|_| Mutex::new(None)).collect();
        Self { network_seed, chain_id, started_at, keys }
    }

    fn get_key(&self, account: u32) -> SigningKey {
        let mut slot = self.keys[account as usize % KEY_CACHE_SLOTS].lock();
        slot.take_if(|(cached_account, _)| *cached_account != account);
        slot.get_or_insert_with(|| (account, derive_account_key(self.network_seed, account.into()))).1.clone()
    }

    /// The nonce is random, not seeded, so that equal records and repeated runs give distinct transactions.
    pub fn prepare_request(&self, record: &TraceRecord) -> Request {
        let TraceRecord { at_us, region, endpoint, account, operation, .. } = *record;
        let content = match (record.to_payload(|to| self.get_key(to).get_public_key()), operation) {
            (Some(mut payload), _) => {
                rand::fill(payload.memo.as_mut_slice());
                let window = build_default_window(self.started_at + Duration::from_micros(at_us));
                let (key, payload) = (self.get_key(account), payload.to_bytes());
                let transaction =
                    Transaction::sign_payload(&key, self.chain_id, rand::random(), window, &payload);
                RequestContent::Transaction(transaction.expect("the record's size is within the limit"))
            }
            (None, TraceOperation::ReadBook { market, depth }) => {
                RequestContent::Read(Query::Book { market, depth })
            }
            (None, _) => RequestContent::Read(Query::Account(self.get_key(account).get_public_key())),
        };
        Request { at_us, region, endpoint, account, content }
    }
}
