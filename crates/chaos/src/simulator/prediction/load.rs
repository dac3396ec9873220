//! Signs the records of the load driver's schedule, and verifies each transaction once for all validators.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use jonquil_types::{Genesis, MonotonicTime, verify_transactions};
use jonquil_workload::report::{Part, RunDescription};
use jonquil_workload::{LoadOptions, Request, RequestContent, Schedule, Signer};
use rayon::prelude::*;

use super::environment::{Environment, read_clock};

/// The validators have committed their first blocks by then.
pub(super) const LOAD_START: MonotonicTime = MonotonicTime(2_000_000);
/// Batches of the schedule that are signed in parallel.
const SIGNED_BATCH_COUNT: usize = 128;

pub(super) struct Load {
    schedule: Schedule,
    signer: Signer,
    /// The signed requests. After `pop_request` has returned `None`, it is empty only at the end of the load.
    requests: VecDeque<Request>,
}

impl Load {
    pub fn new(options: &LoadOptions, genesis: &Genesis, network_seed: u64) -> Result<Self> {
        ensure!(
            !options.presign && options.submit_to.is_none(),
            "predict simulates the client library with failover, so it takes neither --presign nor --submit-to"
        );
        let (schedule, started_at) = (Schedule::new(options, genesis)?, read_clock(LOAD_START).wall);
        let (account_count, chain_id) = (schedule.header.account_count, genesis.compute_chain_id());
        let signer = Signer::new(network_seed, account_count, chain_id, started_at, options.validity_window);
        Ok(Self { schedule, signer, requests: VecDeque::new() })
    }

    pub fn get_part(&self) -> Part {
        self.schedule.part
    }

    /// Returns `None` while requests remain.
    pub fn describe_completed_run(&self) -> Option<RunDescription> {
        self.requests.is_empty().then(|| self.schedule.describe_run())
    }

    /// Returns the next request that is due before `end`, with its time.
    pub fn pop_request(
        &mut self,
        end: MonotonicTime,
        environment: &mut Environment,
    ) -> Result<Option<(MonotonicTime, Request)>> {
        if self.requests.is_empty() {
            self.sign_batches(environment)?;
        }
        let get_time = |request: &Request| LOAD_START + Duration::from_micros(request.key.at_us);
        let request = self.requests.pop_front_if(|request| get_time(request) < end);
        Ok(request.map(|request| (get_time(&request), request)))
    }

    fn sign_batches(&mut self, environment: &mut Environment) -> Result<()> {
        let (mut batches, mut next_nonce) = (Vec::new(), environment.transactions.len());
        while batches.len() < SIGNED_BATCH_COUNT
            && let Some(records) = self.schedule.read_batch()?
        {
            let first_nonce = next_nonce as u64;
            next_nonce += records.iter().filter(|item| !item.record.operation.is_read()).count();
            batches.push((records, first_nonce));
        }
        let (signer, chain_id) = (&self.signer, environment.chain_id);
        let sign_batch = |(records, first_nonce): (Vec<_>, u64)| {
            let requests = signer.prepare_requests(&records, first_nonce);
            let transactions = requests.iter().filter_map(|request| match &request.content {
                RequestContent::Transaction(transaction) => Some(transaction.clone()),
                RequestContent::Read(_) => None,
            });
            (verify_transactions(chain_id, transactions.collect()), requests)
        };
        for (results, requests) in batches.into_par_iter().map(sign_batch).collect::<Vec<_>>() {
            for result in results {
                environment
                    .transactions
                    .push(result.map_err(|id| anyhow!("invalid signature of transaction {id}"))?);
            }
            self.requests.extend(requests);
        }
        Ok(())
    }
}
