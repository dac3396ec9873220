//! Reads or generates the records, selects this process's part, and has them signed ahead of time.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use crossbeam_channel::{Receiver, Sender, bounded};

use super::signing::{Request, Signer};
use super::{RunClock, count_cores};
use crate::report::Part;
use crate::trace::{TraceHeader, TraceReader, TraceRecord};
use crate::{Generator, LoadOptions};

/// Signing runs this far ahead, which absorbs bursts above the signing rate.
const LOOKAHEAD_US: u64 = 1_000_000;
const MAX_BATCH_RECORDS: usize = 64;
const MAX_BATCH_SPAN_US: u64 = 100_000;
/// The schedule thread blocks at this many signed or unsigned batches.
const MAX_QUEUED_BATCHES: usize = 4096;
const MAX_SIGNING_THREADS: usize = 16;
const SIGNING_NICENESS: i32 = 5;
const MAX_SMALL_MACHINE_CORES: usize = 4;
/// Bounds the per-second tallies, and catches a trace whose `at_us` is an absolute time.
const MAX_RUN_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

pub(super) struct Schedule {
    pub header: TraceHeader,
    /// Equal in all shards of one workload.
    pub description: String,
    records: Box<dyn Iterator<Item = Result<TraceRecord>> + Send>,
    duration: Option<Duration>,
    part: Part,
    region_count: u32,
}

/// Describes the whole workload, not only this process's part.
#[derive(Clone, Copy, Debug)]
pub(super) struct ScheduleSummary {
    pub transaction_count: u64,
    pub duration_us: u64,
}

pub(super) enum Batch {
    /// Yields the requests once a signing thread has prepared them.
    Requests(Receiver<Vec<Request>>),
    End(Result<ScheduleSummary>),
}

type SigningJob = (Vec<TraceRecord>, Sender<Vec<Request>>);

/// Whether `part` sends the records of `account` in `region`. The parts of one shard count are disjoint
/// and complete, and they split a region by account so that each account's order is kept.
fn contains_record(part: Part, region_count: u32, region: u32, account: u32) -> bool {
    let (index, count) = (part.shard.index, part.shard.count);
    match part.region_index {
        Some(region_index) => region as usize == region_index && account % count == index,
        None if count <= region_count => region % count == index,
        None => {
            index % region_count == region
                && account % (count - region).div_ceil(region_count) == index / region_count
        }
    }
}

/// On a small machine, signing a burst occupies every core, so it must yield to sending. On a large one
/// that also runs the validators, a lower priority would starve it. See `journal/workload.md`.
fn lower_signing_priority() {
    // Only Linux applies `nice` to the calling thread alone. A failure costs only send lag.
    if cfg!(target_os = "linux") && count_cores() <= MAX_SMALL_MACHINE_CORES {
        rustix::process::nice(SIGNING_NICENESS).ok();
    }
}

impl Schedule {
    pub fn new(
        options: &LoadOptions,
        block_interval: Duration,
        part: Part,
        region_count: usize,
    ) -> Result<Self> {
        let (duration, region_count) = (options.duration, region_count as u32);
        ensure!(
            duration.is_none_or(|duration| !duration.is_zero() && duration <= MAX_RUN_DURATION),
            "--duration must be above 0 and at most {}",
            humantime::format_duration(MAX_RUN_DURATION)
        );
        let (header, description, records): (_, _, Box<dyn Iterator<Item = _> + Send>) = match &options.trace
        {
            Some(path) => {
                let reader = TraceReader::open_file(path)?;
                (reader.get_header(), format!("{:?}", reader.get_header()), Box::new(reader))
            }
            None => {
                let duration_s = duration.context("--duration or --trace is required")?.as_secs();
                if let Some(end_s) = options.get_surge().map(|surge| surge.get_seconds().end) {
                    ensure!(
                        end_s < duration_s,
                        "the surge ends at {end_s} s, but --duration is {duration_s} s"
                    );
                }
                let config = options.to_generator_config(block_interval);
                let generator = Generator::new(config)?;
                (generator.get_header(), format!("{config:?}"), Box::new(generator.map(Ok)))
            }
        };
        Ok(Self { header, description, records, duration, part, region_count })
    }

    /// Returns the batches in order of time. The threads end when the receiver is dropped.
    pub fn start_signing(self, signer: Signer, clock: RunClock) -> Result<Receiver<Batch>> {
        let (job_sender, jobs) = bounded::<SigningJob>(MAX_QUEUED_BATCHES);
        let signer = Arc::new(signer);
        for _ in 0..count_cores().min(MAX_SIGNING_THREADS) {
            let (jobs, signer) = (jobs.clone(), signer.clone());
            thread::Builder::new().name("load-signer".into()).spawn(move || {
                lower_signing_priority();
                for (records, reply) in jobs {
                    reply.send(signer.prepare_requests(&records)).ok();
                }
            })?;
        }
        let (batch_sender, batches) = bounded(MAX_QUEUED_BATCHES);
        thread::Builder::new().name("load-schedule".into()).spawn(move || {
            let summary = self.emit_batches(|records| {
                let Some(first) = records.first() else { return Ok(()) };
                thread::sleep(
                    clock.compute_delay(first.at_us).saturating_sub(Duration::from_micros(LOOKAHEAD_US)),
                );
                let (reply, requests) = bounded(1);
                let is_sent = job_sender.send((records, reply)).is_ok()
                    && batch_sender.send(Batch::Requests(requests)).is_ok();
                ensure!(is_sent, "the run has stopped");
                Ok(())
            });
            batch_sender.send(Batch::End(summary)).ok();
        })?;
        Ok(batches)
    }

    fn emit_batches(
        self,
        mut emit_batch: impl FnMut(Vec<TraceRecord>) -> Result<()>,
    ) -> Result<ScheduleSummary> {
        let mut summary = ScheduleSummary { transaction_count: 0, duration_us: 0 };
        let mut batch: Vec<TraceRecord> = Vec::new();
        for record in self.records {
            let mut record = record?;
            let offset = Duration::from_micros(record.at_us);
            if let Some(duration) = self.duration.filter(|duration| offset >= *duration) {
                summary.duration_us = duration.as_micros() as u64;
                break;
            }
            ensure!(offset < MAX_RUN_DURATION, "at_us {} exceeds {MAX_RUN_DURATION:?}", record.at_us);
            summary.duration_us = record.at_us + 1;
            summary.transaction_count += u64::from(!record.operation.is_read());
            if batch.len() == MAX_BATCH_RECORDS
                || batch.first().is_some_and(|first| record.at_us - first.at_us > MAX_BATCH_SPAN_US)
            {
                emit_batch(std::mem::take(&mut batch))?;
            }
            record.region %= self.region_count;
            if contains_record(self.part, self.region_count, record.region, record.account) {
                batch.push(record);
            }
        }
        emit_batch(batch)?;
        Ok(summary)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shard;

    #[test]
    fn shards_partition_the_records_and_keep_to_one_region() {
        for count in 1..=11 {
            for region in 0..4 {
                for account in 0..30 {
                    let find_owners = |region_index| -> Vec<u32> {
                        let build_part = |index| Part { region_index, shard: Shard { index, count } };
                        (0..count)
                            .filter(|index| contains_record(build_part(*index), 4, region, account))
                            .collect()
                    };
                    let owners = find_owners(None);
                    assert_eq!(owners.len(), 1);
                    assert!(count < 4 || owners[0] % 4 == region);
                    assert_eq!(find_owners(Some(2)).len(), usize::from(region == 2));
                }
            }
        }
    }
}
