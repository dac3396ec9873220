//! Signs a whole run before its start.
//!
//! Only the signatures are stored, a quarter of the bytes. During the run the schedule is read again, and each
//! transaction is rebuilt around its signature. A signature covers the validity window, so the start is fixed before
//! the signing, from the speed of a sample. See `journal/presigned-load.md`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indicatif::{DecimalBytes, ProgressBar, ProgressFinish, ProgressStyle};
use jonquil_exchange::CLOCK_SKEW_ALLOWANCE;
use jonquil_types::{Genesis, Signature, Timestamp};
use rayon::prelude::*;

use super::schedule::ScheduledRecord;
use super::{Request, RequestContent, Schedule, Signer};
use crate::LoadOptions;

/// Their signatures take 16 GB.
const MAX_TRANSACTION_COUNT: u64 = 250_000_000;
/// Batches that are processed in parallel while the next ones are read.
const CHUNK_BATCH_COUNT: usize = 4096;
/// The time that is reserved for signing, as a multiple of its estimate.
const ESTIMATE_FACTOR: f64 = 1.1;
const MAX_ATTEMPT_COUNT: usize = 3;

type RecordBatch = Vec<ScheduledRecord>;

/// The signatures of each remaining batch of the schedule. The batches have consecutive seeds.
pub(super) struct StoredSignatures {
    next_seed: u64,
    batches: std::vec::IntoIter<Box<[Signature]>>,
}

fn count_transactions(records: &[ScheduledRecord]) -> u64 {
    records.iter().filter(|scheduled| !scheduled.record.operation.is_read()).count() as u64
}

/// The seeds of two batches differ by more than a batch's length, because version 1 uses them as its first nonce.
fn advance_seed(seed: u64, batch_count: usize) -> u64 {
    seed.wrapping_add((batch_count as u64) << 8)
}

impl StoredSignatures {
    /// Returns the seed and the signatures of `records`, which is the next batch of the schedule.
    pub fn take_batch(&mut self, records: &[ScheduledRecord]) -> Result<(u64, Box<[Signature]>)> {
        let signatures =
            self.batches.next().filter(|batch| batch.len() as u64 == count_transactions(records));
        let seed = self.next_seed;
        self.next_seed = advance_seed(seed, 1);
        Ok((seed, signatures.context("the trace has changed since --presign read it")?))
    }
}

fn sign_chunk(signer: &Signer, chunk: &[RecordBatch], first_seed: u64) -> Vec<Box<[Signature]>> {
    let extract_signature = |request: &Request| match &request.content {
        RequestContent::Transaction(transaction) => {
            transaction.as_bytes().last_chunk().copied().map(Signature)
        }
        RequestContent::Read(_) => None,
    };
    let sign_batch = |(index, records): (usize, &RecordBatch)| {
        signer
            .prepare_requests(records, advance_seed(first_seed, index))
            .iter()
            .filter_map(extract_signature)
            .collect()
    };
    chunk.par_iter().enumerate().map(sign_batch).collect()
}

fn read_chunk(schedule: &mut Schedule) -> Result<Vec<RecordBatch>> {
    std::iter::from_fn(|| schedule.read_batch().transpose()).take(CHUNK_BATCH_COUNT).collect()
}

/// Passes all of `schedule` to `process_chunk`, and returns the number of its transactions.
async fn process_schedule(
    mut schedule: Schedule,
    progress: ProgressBar,
    mut process_chunk: impl FnMut(&[RecordBatch]) + Send,
) -> Result<u64> {
    let mut chunk = read_chunk(&mut schedule)?;
    while !chunk.is_empty() {
        let (next_chunk, ()) = rayon::join(|| read_chunk(&mut schedule), || process_chunk(&chunk));
        progress.inc(chunk.iter().map(|records| count_transactions(records)).sum());
        ensure!(
            progress.position() <= MAX_TRANSACTION_COUNT,
            "--presign stores at most {MAX_TRANSACTION_COUNT} transactions; shorten the run, or use --shard"
        );
        chunk = next_chunk?;
        // A cancellation of the run takes effect here.
        tokio::task::yield_now().await;
    }
    Ok(progress.position())
}

/// The bar is drawn only on a terminal.
fn build_progress_bar(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}

/// Derives every address of the run. Returns its number of transactions, and an estimate of the time to sign them.
async fn survey_run(options: &LoadOptions, genesis: &Genesis, signer: &Signer) -> Result<(u64, Duration)> {
    let progress = build_progress_bar(0, "{spinner} Deriving the addresses of {human_pos} transactions");
    let derive_addresses = |chunk: &[RecordBatch]| {
        chunk.par_iter().flatten_iter().for_each(|scheduled| signer.derive_addresses(&scheduled.record));
    };
    let transaction_count =
        process_schedule(Schedule::new(options, genesis)?, progress, derive_addresses).await?;
    let mut schedule = Schedule::new(options, genesis)?;
    let (sample, started_at) = (read_chunk(&mut schedule)?, Instant::now());
    rayon::join(|| read_chunk(&mut schedule), || sign_chunk(signer, &sample, 0)).0?;
    let sample_count: u64 = sample.iter().map(|records| count_transactions(records)).sum();
    Ok((
        transaction_count,
        started_at.elapsed().mul_f64(transaction_count as f64 / sample_count.max(1) as f64),
    ))
}

/// Sets `signer.started_at`. The run must start at that time, or at once if it has passed. A late start uses up at
/// most half of each transaction's lifetime; after a longer delay, the run is signed again.
pub(super) async fn presign_run(
    options: &LoadOptions,
    genesis: &Genesis,
    signer: &mut Signer,
) -> Result<StoredSignatures> {
    let (transaction_count, mut estimate) = survey_run(options, genesis, signer).await?;
    let max_delay = options.validity_window.saturating_sub(CLOCK_SKEW_ALLOWANCE) / 2;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let byte_count = DecimalBytes(transaction_count * size_of::<Signature>() as u64);
        eprintln!("Signing {transaction_count} transactions: {byte_count}, about {estimate:.1?}");
        let (signing_started_at, first_seed) = (Timestamp::read_system_clock(), rand::random());
        signer.started_at =
            options.start_at.unwrap_or(signing_started_at + estimate.mul_f64(ESTIMATE_FACTOR));
        let progress =
            build_progress_bar(transaction_count, "{bar:20} {human_pos}/{human_len} signed, {eta} left");
        let mut batches = Vec::new();
        let store_signatures = |chunk: &[RecordBatch]| {
            batches.extend(sign_chunk(signer, chunk, advance_seed(first_seed, batches.len())));
        };
        process_schedule(Schedule::new(options, genesis)?, progress, store_signatures).await?;
        let now = Timestamp::read_system_clock();
        if options.start_at.is_some() || now - signer.started_at <= max_delay {
            return Ok(StoredSignatures { next_seed: first_seed, batches: batches.into_iter() });
        }
        estimate = now - signing_started_at;
    }
    anyhow::bail!(
        "signing exceeded its estimate by more than {max_delay:?} in {MAX_ATTEMPT_COUNT} attempts; pass --start-at \
         or a longer --validity-window"
    )
}
