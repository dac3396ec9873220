//! `jonquil-chaos fill`: keeps mempools large with post-dated transactions, and sends transactions that
//! are hard to tell apart by their short IDs. The overload scenario also floods nodes with it.

use std::collections::HashSet;
use std::fmt;
use std::iter::{repeat_n, repeat_with};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use jonquil_api::ErrorKind;
use jonquil_client::build_default_window;
use jonquil_exchange::{Operation, Payload};
use jonquil_types::{
    ChainId, Genesis, SignatureDomain, SigningKey, Timestamp, Transaction, ValidityWindow, build_signed_bytes,
};
use serde::Serialize;
use sha2::{Digest, Sha512};
use tokio::task::spawn_blocking;

use super::connection::RawConnection;
use super::signers::Signers;

/// Just below the default `max_valid_from_lead`. The transactions stay pending for this long.
const POSTDATING: Duration = Duration::from_secs(115);
/// Low enough that every validator verifies the gossip of the filler and drops none.
pub const DEFAULT_FILL_RATE: u32 = 30_000;
/// Transactions in one call.
const BATCH_SIZE: u32 = 250;
/// Within an account's share of even a small, almost full mempool.
const TRANSACTIONS_PER_ACCOUNT: usize = 10;
/// Pads a transfer to the mean size of the built-in workload, 250 bytes.
const MEMO_BYTES: usize = 86;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Longest time for which one batch is resent.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(60);
/// A flood waits at this many unanswered calls: about a second at 100,000 transactions per second.
const MAX_OUTSTANDING_BATCHES: usize = 400;
const LOOKALIKE_INTERVAL: Duration = Duration::from_millis(100);
/// Grinding returns after this many signatures, so that it can be cancelled.
const GRINDING_STEP_COUNT: usize = 4096;

#[derive(Clone, Debug, Args)]
pub struct FillArguments {
    /// Genesis file of the test network
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// RPC endpoints, separated by commas; the transactions are spread over them
    #[arg(long, value_name = "URL", value_delimiter = ',', num_args = 1.., required = true)]
    endpoints: Vec<String>,
    /// Transactions to send. Each stays pending for 115 s, and then commits
    #[arg(long, value_name = "COUNT", default_value_t = 1_000_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pending: u32,
    /// Post-dated transactions per second
    #[arg(long, default_value_t = DEFAULT_FILL_RATE, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Afterwards, for this long, send up to 10 lookalikes and 10 payloads with two signatures per second
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    lookalikes: Option<Duration>,
    /// ID bits that a lookalike shares with a pending transaction. Each costs 2^BITS / --pending signatures
    #[arg(long, value_name = "BITS", default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..=32))]
    prefix_bits: u32,
    /// The --fee of the test network. Unless it is 0, the accounts that the genesis funds for fill sign
    #[arg(long, value_name = "AMOUNT", default_value_t = 0)]
    fee: u64,
    /// Print the counts as JSON
    #[arg(long)]
    json: bool,
}

/// What the nodes accepted.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct FillCounts {
    pub pending: u64,
    pub lookalikes: u64,
    /// Payloads whose two signatures were each accepted by a node.
    pub signature_pairs: u64,
}

impl fmt::Display for FillCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { pending, lookalikes, signature_pairs } = self;
        write!(formatter, "{pending} pending, {lookalikes} lookalikes, {signature_pairs} signature pairs")
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FloodCounts {
    pub sent: u64,
    pub refused: u64,
    pub longest_answer: Duration,
}

pub struct Filler {
    chain_id: ChainId,
    signers: Signers,
    connections: Vec<RawConnection>,
    prefix_bits: u32,
    pending_prefixes: Arc<HashSet<u32>>,
    pub counts: FillCounts,
}

/// Signs a transfer to the signer itself, with a random nonce. Its account needs to hold only the fee.
pub fn sign_transfer(key: &SigningKey, chain_id: ChainId, window: ValidityWindow) -> Transaction {
    let operation = Operation::Transfer { to: key.get_public_key(), asset: 0, amount: 1 };
    let payload =
        Payload { sponsor: None, delegation: None, operation, memo: vec![0; MEMO_BYTES] }.to_bytes();
    Transaction::sign_payload(key, chain_id, rand::random(), window, &payload)
        .expect("the payload and the window are within the limits")
}

/// Returns `transaction` with another valid Ed25519 signature, from a random nonce.
fn sign_again(transaction: &Transaction, key: &SigningKey, chain_id: ChainId) -> Transaction {
    let (message, _) = transaction.as_bytes().split_last_chunk::<64>().expect("it ends with a signature");
    let expanded_key = Sha512::digest(key.to_bytes());
    let secret = clamp_integer(*expanded_key.first_chunk().expect("a SHA-512 digest has 64 bytes"));
    let nonce = Scalar::from_bytes_mod_order(rand::random());
    let commitment = EdwardsPoint::mul_base(&nonce).compress().to_bytes();
    let signed_bytes = build_signed_bytes(SignatureDomain::Transaction, chain_id, message);
    let digest = Sha512::digest([&commitment[..], &key.get_public_key().0, &signed_bytes].concat());
    let response =
        nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * Scalar::from_bytes_mod_order(secret);
    Transaction::from_bytes(&[message, &commitment, response.as_bytes()].concat())
        .expect("only the signature differs")
}

fn get_prefix(transaction: &Transaction, prefix_bits: u32) -> u32 {
    let bytes = *transaction.get_id().0.first_chunk().expect("an ID has 32 bytes");
    u32::from_le_bytes(bytes) & (u32::MAX >> (32 - prefix_bits))
}

fn build_postdated_window() -> ValidityWindow {
    let valid_from = Timestamp::read_system_clock() + POSTDATING;
    ValidityWindow { valid_from, expires_at: valid_from + Duration::from_secs(30) }
}

fn sign_batch(signers: &Signers, chain_id: ChainId, count: u32, window: ValidityWindow) -> Vec<Transaction> {
    let keys = repeat_with(|| signers.choose_key()).flat_map(|key| repeat_n(key, TRANSACTIONS_PER_ACCOUNT));
    keys.take(count as usize).map(|key| sign_transfer(&key, chain_id, window)).collect()
}

async fn send_until_accepted(connection: &RawConnection, mut batch: Vec<Transaction>) -> Result<()> {
    let deadline = Instant::now() + REFUSAL_TIMEOUT;
    loop {
        let refusals = connection.send_transactions(&batch).await?;
        let Some(refusal) = refusals.iter().flatten().next() else { return Ok(()) };
        ensure!(
            *refusal != ErrorKind::InvalidTransaction,
            "a node answered {refusal:?}; check --genesis, --fee and the clock"
        );
        ensure!(Instant::now() < deadline, "a node answered {refusal:?} for {REFUSAL_TIMEOUT:?}");
        batch =
            batch.into_iter().zip(&refusals).filter_map(|(item, refusal)| refusal.map(|_| item)).collect();
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

impl Filler {
    /// A lookalike will share `prefix_bits` bits of its ID with a pending transaction.
    pub async fn connect_to(
        genesis: &Genesis,
        endpoints: &[String],
        signers: Signers,
        prefix_bits: u32,
    ) -> Result<Self> {
        let mut connections = Vec::new();
        for endpoint in endpoints {
            let connection = RawConnection::connect_to(endpoint).await;
            connections.push(connection.with_context(|| format!("cannot connect to {endpoint}"))?);
        }
        let (chain_id, pending_prefixes) = (genesis.compute_chain_id(), Arc::default());
        Ok(Self {
            chain_id,
            signers,
            connections,
            prefix_bits,
            pending_prefixes,
            counts: FillCounts::default(),
        })
    }

    /// Sends `count` post-dated transactions at up to `rate` per second.
    pub async fn fill_mempools(&mut self, count: u32, rate: u32) -> Result<()> {
        let (started_at, chain_id, prefix_bits) = (Instant::now(), self.chain_id, self.prefix_bits);
        let stride = self.connections.len();
        let fill_connection = async |index: usize, connection: &RawConnection| {
            let mut prefixes = Vec::new();
            for offset in (0..count).step_by(BATCH_SIZE as usize).skip(index).step_by(stride) {
                tokio::time::sleep_until((started_at + Duration::from_secs(offset.into()) / rate).into())
                    .await;
                let (signers, batch_size) = (self.signers.clone(), BATCH_SIZE.min(count - offset));
                let batch = spawn_blocking(move || {
                    sign_batch(&signers, chain_id, batch_size, build_postdated_window())
                })
                .await?;
                prefixes.extend(batch.iter().map(|transaction| get_prefix(transaction, prefix_bits)));
                send_until_accepted(connection, batch).await?;
            }
            anyhow::Ok(prefixes)
        };
        let tasks = self.connections.iter().enumerate().map(|(index, item)| fill_connection(index, item));
        let prefixes = try_join_all(tasks).await.context("cannot fill the mempools")?;
        self.pending_prefixes = Arc::new(prefixes.into_iter().flatten().collect());
        self.counts.pending = count.into();
        Ok(())
    }

    /// Sends valid transactions at `rate` per second for `duration`, and resends none. This costs a fraction
    /// of the CPU time of the load driver, which awaits and verifies each confirmation.
    pub async fn flood_nodes(&self, rate: u32, duration: Duration) -> Result<FloodCounts> {
        let (started_at, chain_id) = (Instant::now(), self.chain_id);
        let send_batch = async |(index, connection): (u32, &RawConnection)| {
            let delay = Duration::from_secs(BATCH_SIZE.into()) * index / rate;
            tokio::time::sleep_until((started_at + delay).into()).await;
            let (signers, window) =
                (self.signers.clone(), build_default_window(Timestamp::read_system_clock()));
            let batch = spawn_blocking(move || sign_batch(&signers, chain_id, BATCH_SIZE, window)).await?;
            let sent_at = Instant::now();
            let refusals = connection.send_transactions(&batch).await?;
            anyhow::Ok((refusals.iter().flatten().count() as u64, sent_at.elapsed()))
        };
        let batch_count = (duration.as_secs_f64() * f64::from(rate) / f64::from(BATCH_SIZE)).ceil() as u32;
        let batches = (0..batch_count).zip(self.connections.iter().cycle());
        let batches = batches.take_while(|_| started_at.elapsed() < duration);
        let mut answers = stream::iter(batches).map(send_batch).buffer_unordered(MAX_OUTSTANDING_BATCHES);
        let mut counts = FloodCounts::default();
        while let Some((refused_count, answer_time)) = answers.try_next().await.context("the flood failed")? {
            counts.sent += u64::from(BATCH_SIZE);
            counts.refused += refused_count;
            counts.longest_answer = counts.longest_answer.max(answer_time);
        }
        Ok(counts)
    }

    /// Sends one lookalike if grinding finds one, and one payload with two signatures to two nodes.
    pub async fn send_lookalikes(&mut self) -> Result<()> {
        let next_due_at = Instant::now() + LOOKALIKE_INTERVAL;
        let (chain_id, prefix_bits, prefixes) =
            (self.chain_id, self.prefix_bits, self.pending_prefixes.clone());
        let (key, window) = (self.signers.choose_key(), build_default_window(Timestamp::read_system_clock()));
        let original = sign_transfer(&key, chain_id, window);
        let pair = [[sign_again(&original, &key, chain_id)], [original]];
        let grind_lookalike = move || {
            let mut candidates = (0..GRINDING_STEP_COUNT).map(|_| sign_transfer(&key, chain_id, window));
            candidates.find(|candidate| prefixes.contains(&get_prefix(candidate, prefix_bits)))
        };
        let (count, index) = (self.connections.len(), rand::random_range(0..self.connections.len()));
        let (first, second) = (&self.connections[index], &self.connections[(index + count / 2) % count]);
        let refusals =
            tokio::try_join!(first.send_transactions(&pair[0]), second.send_transactions(&pair[1]))?;
        self.counts.signature_pairs += u64::from(refusals.0 == [None] && refusals.1 == [None]);
        if let Some(lookalike) = spawn_blocking(grind_lookalike).await? {
            self.counts.lookalikes += u64::from(first.send_transactions(&[lookalike]).await? == [None]);
        }
        tokio::time::sleep_until(next_due_at.into()).await;
        Ok(())
    }
}

/// Runs `jonquil-chaos fill`.
pub fn run_fill(arguments: &FillArguments) -> Result<()> {
    let genesis = Genesis::read_file(&arguments.genesis)?;
    let signers = Signers::new(&genesis, arguments.fee)?;
    let counts = jonquil::run_async(async {
        let mut filler =
            Filler::connect_to(&genesis, &arguments.endpoints, signers, arguments.prefix_bits).await?;
        filler.fill_mempools(arguments.pending, arguments.rate).await?;
        eprintln!("{} transactions are pending", arguments.pending);
        let filled_at = Instant::now();
        while arguments.lookalikes.is_some_and(|duration| filled_at.elapsed() < duration) {
            let result = filler.send_lookalikes().await;
            result.with_context(|| {
                format!("lookalikes ended after {:.0?} ({})", filled_at.elapsed(), filler.counts)
            })?;
        }
        Ok(filler.counts)
    })?;
    jonquil::print_output(arguments.json, &counts, format!("Accepted: {counts}"))
}

#[cfg(test)]
mod tests {
    use jonquil_types::verify_transactions;

    use super::*;

    #[test]
    fn second_signature_is_valid_and_changes_only_the_id() {
        let (key, chain_id) = (SigningKey::derive_for_test("account", 0, 0), ChainId::default());
        let first = sign_transfer(&key, chain_id, build_default_window(Timestamp(10_000_000)));
        let second = sign_again(&first, &key, chain_id);
        assert_ne!(first.get_id(), second.get_id());
        assert_eq!(
            (first.get_nonce_key(), first.get_payload()),
            (second.get_nonce_key(), second.get_payload())
        );
        assert!(verify_transactions(chain_id, vec![first, second]).iter().all(Result::is_ok));
    }
}
