//! Reads or generates the records, selects this process's part, and has them signed ahead of time.

use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use crossbeam_channel::{Receiver, Sender, bounded};
use jonquil_types::{Genesis, Signature};

use super::presigning::StoredSignatures;
use super::signing::{Request, Signer};
use super::signing_times::{SessionTails, SigningClock};
use super::{RunClock, count_cores, list_regions};
use crate::report::{Part, RequestKey, RunDescription};
use crate::surge::FairShareTracker;
use crate::trace::{TraceHeader, TraceOperation, TraceReader, TraceRecord};
use crate::{Generator, LoadOptions};

/// Signing runs this far ahead, which absorbs bursts above the signing rate.
const LOOKAHEAD_US: u64 = 1_000_000;
const MAX_BATCH_RECORDS: usize = 64;
const MAX_BATCH_SPAN_US: u64 = 100_000;
/// The schedule thread blocks at this many signed or unsigned batches.
const MAX_QUEUED_BATCHES: usize = 4096;
const MAX_SIGNING_THREADS: usize = 16;
const SIGNING_NICENESS: i32 = 5;
const MAX_SMALL_MACHINE_CORES: usize = 8;
const MAX_DEFAULT_WARM_UP_S: u64 = 5;
/// Bounds the per-second tallies, and catches a trace whose `at_us` is an absolute time.
const MAX_RUN_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

pub struct Schedule {
    pub header: TraceHeader,
    pub part: Part,
    /// Covers the records of all parts that were read so far.
    run: RunDescription,
    records: Box<dyn Iterator<Item = Result<TraceRecord>> + Send>,
    /// A record that was read, and belongs to the next batch.
    next_record: Option<TraceRecord>,
    next_sequence: u64,
    signing_clock: SigningClock,
    pub(super) session_tails: SessionTails,
    duration: Option<Duration>,
    warm_up_s: Option<u64>,
    region_count: u32,
    shares: FairShareTracker,
    flood_accounts: Range<u32>,
}

pub(super) enum Batch {
    /// Yields the requests once a signing thread has prepared them.
    Requests(Receiver<Vec<Request>>),
    End(Result<RunDescription>),
}

/// The `at_us` of `key` is the send time, and that of `record` is the signing time.
pub struct ScheduledRecord {
    pub key: RequestKey,
    pub record: TraceRecord,
    /// The signing time of the predecessor in the client session.
    pub after_us: Option<u64>,
}

struct SigningJob {
    records: Vec<ScheduledRecord>,
    /// The seed and the signatures of a presigned batch.
    stored: Option<(u64, Box<[Signature]>)>,
    reply: Sender<Vec<Request>>,
}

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

fn find_region(option: &str, region: Option<&String>, region_names: &[String]) -> Result<Option<usize>> {
    let find_index = |region: &String| {
        (region_names.iter().position(|name| name.eq_ignore_ascii_case(region)))
            .or_else(|| region.parse().ok().filter(|index| *index < region_names.len()))
            .with_context(|| format!("{option} {region:?} is none of {region_names:?}, nor an index of one"))
    };
    region.map(find_index).transpose()
}

impl Schedule {
    pub fn new(options: &LoadOptions, genesis: &Genesis) -> Result<Self> {
        let (duration, region_names) = (options.duration, list_regions(genesis));
        let part = Part {
            region_index: find_region("--region", options.region.as_ref(), &region_names)?,
            shard: options.shard,
        };
        let region_count = region_names.len() as u32;
        ensure!(
            duration.is_none_or(|duration| !duration.is_zero() && duration <= MAX_RUN_DURATION),
            "--duration must be above 0 and at most {}",
            humantime::format_duration(MAX_RUN_DURATION)
        );
        let mut flood_accounts = Range::default();
        let (header, workload, records): (_, _, Box<dyn Iterator<Item = _> + Send>) = match &options.trace {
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
                let hot_region = find_region("--hot-region", options.hot_region.as_ref(), &region_names)?;
                let mut config = options.to_generator_config(genesis.block_interval);
                config.hot_region = hot_region.unwrap_or(0) as u32;
                config.region_count = region_count;
                let generator = Generator::new(config)?;
                flood_accounts = config.get_flood_accounts().unwrap_or_default();
                (generator.get_header(), format!("{config:?}"), Box::new(generator.map(Ok)))
            }
        };
        let run = RunDescription {
            chain_id: genesis.compute_chain_id(),
            validator_count: genesis.validators.get_count(),
            workload,
            surge: options.get_surge(),
            ..RunDescription::default()
        };
        let (warm_up_s, shares) = (options.warm_up, FairShareTracker::new(header.account_count));
        Ok(Self {
            header,
            part,
            run,
            records,
            next_record: None,
            next_sequence: 0,
            signing_clock: SigningClock::default(),
            session_tails: SessionTails::new(header.account_count, options),
            duration,
            warm_up_s,
            region_count,
            shares,
            flood_accounts,
        })
    }

    /// Returns the batches in order of time. The threads end when the receiver is dropped.
    pub(super) fn start_signing(
        self,
        signer: &Arc<Signer>,
        mut signatures: Option<StoredSignatures>,
        clock: RunClock,
    ) -> Result<Receiver<Batch>> {
        let (job_sender, jobs) = bounded::<SigningJob>(MAX_QUEUED_BATCHES);
        for _ in 0..count_cores().min(MAX_SIGNING_THREADS) {
            let (jobs, signer) = (jobs.clone(), signer.clone());
            thread::Builder::new().name("load-signer".into()).spawn(move || {
                lower_signing_priority();
                for SigningJob { records, stored, reply } in jobs {
                    let requests = match stored {
                        Some((seed, signatures)) => signer.restore_requests(&records, seed, &signatures),
                        None => signer.prepare_requests(&records, rand::random()),
                    };
                    reply.send(requests).ok();
                }
            })?;
        }
        let (batch_sender, batches) = bounded(MAX_QUEUED_BATCHES);
        thread::Builder::new().name("load-schedule".into()).spawn(move || {
            let summary = self.emit_batches(|records| {
                thread::sleep(
                    clock
                        .compute_delay(records[0].key.at_us)
                        .saturating_sub(Duration::from_micros(LOOKAHEAD_US)),
                );
                let (reply, requests) = bounded(1);
                let stored =
                    signatures.as_mut().map(|signatures| signatures.take_batch(&records)).transpose()?;
                let is_sent = job_sender.send(SigningJob { records, stored, reply }).is_ok()
                    && batch_sender.send(Batch::Requests(requests)).is_ok();
                ensure!(is_sent, "the run has stopped");
                Ok(())
            });
            batch_sender.send(Batch::End(summary)).ok();
        })?;
        Ok(batches)
    }

    fn emit_batches(
        mut self,
        mut emit_batch: impl FnMut(Vec<ScheduledRecord>) -> Result<()>,
    ) -> Result<RunDescription> {
        while let Some(batch) = self.read_batch()? {
            emit_batch(batch)?;
        }
        Ok(self.describe_run())
    }

    /// Returns the next record of this part.
    fn read_record(&mut self) -> Result<Option<TraceRecord>> {
        while let Some(mut record) = self.records.next().transpose()? {
            let offset = Duration::from_micros(record.at_us);
            if let Some(duration) = self.duration.filter(|duration| offset >= *duration) {
                self.run.duration_us = duration.as_micros() as u64;
                self.records = Box::new(std::iter::empty());
                break;
            }
            ensure!(offset < MAX_RUN_DURATION, "at_us {} exceeds {MAX_RUN_DURATION:?}", record.at_us);
            self.run.duration_us = record.at_us + 1;
            self.run.transaction_count +=
                u64::from(!record.operation.is_read() && !self.flood_accounts.contains(&record.account));
            record.region %= self.region_count;
            if contains_record(self.part, self.region_count, record.region, record.account) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Returns the next records of this part, or `None` at the end. No batch is empty.
    pub fn read_batch(&mut self) -> Result<Option<Vec<ScheduledRecord>>> {
        let mut batch: Vec<ScheduledRecord> = Vec::with_capacity(MAX_BATCH_RECORDS);
        while batch.len() < MAX_BATCH_RECORDS {
            if self.next_record.is_none() {
                self.next_record = self.read_record()?;
            }
            let end_us = batch.first().map_or(u64::MAX, |first| first.key.at_us + MAX_BATCH_SPAN_US);
            let Some(record) = self.next_record.take_if(|record| record.at_us <= end_us) else { break };
            batch.push(self.schedule_record(record));
        }
        Ok((!batch.is_empty()).then_some(batch))
    }

    fn schedule_record(&mut self, record: TraceRecord) -> ScheduledRecord {
        let TraceRecord { at_us, region, account, operation, race, .. } = record;
        let is_cancel = matches!(operation, TraceOperation::Cancel { .. });
        let is_fair = !operation.is_read() && self.shares.record_transaction(account, at_us);
        let key = RequestKey {
            at_us,
            sequence: self.next_sequence,
            region,
            account,
            is_flood: self.flood_accounts.contains(&account),
            is_cancel,
            is_fair_cancel: is_fair && is_cancel,
            race,
        };
        self.next_sequence += 1;
        let record = TraceRecord { at_us: self.signing_clock.assign_time(account, at_us), ..record };
        let after_us = if operation.is_read() { None } else { self.session_tails.append_record(&record) };
        ScheduledRecord { key, record, after_us }
    }

    /// Describes the whole workload once `read_batch` has returned `None`.
    pub fn describe_run(&self) -> RunDescription {
        let default_warm_up_s = (self.run.duration_us / 1_000_000 / 5).min(MAX_DEFAULT_WARM_UP_S);
        RunDescription { warm_up_s: self.warm_up_s.unwrap_or(default_warm_up_s), ..self.run.clone() }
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
