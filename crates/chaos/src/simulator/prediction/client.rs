//! The client machine of one region: the load driver's failover order, and the library's rules for coalescing,
//! resends, refusals and suspensions. It has unlimited cores.

use std::time::Duration;

use jonquil_client::ClientConfig;
use jonquil_engine::SubmissionError;
use jonquil_mempool::AdmissionError;
use jonquil_rpc::Refusal;
use jonquil_types::MonotonicTime;
use jonquil_workload::report::{OutcomeTallies, RequestKey};
use jonquil_workload::{Request, RequestContent, build_failover_order};

use super::environment::Environment;
use super::load::LOAD_START;
use super::packet::{Call, Outbox, Packet, Payload, Response, TransactionIndex};
use crate::simulator::scheduler::TaskQueue;

const PROMPT_SEND_COUNT: usize = 3;
const MAX_RETRY_BALANCE: u32 = 4096;
const MIN_SUSPENSION: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

enum Task {
    Request(Request),
    Response(usize, Response),
    Flush(usize),
    /// Ignored unless the submission still has this deadline.
    Deadline(TransactionIndex),
}

#[derive(Default)]
struct Endpoint {
    call: Option<Call>,
    next_flush_at: MonotonicTime,
    /// `Some` while the endpoint is suspended.
    next_probe_at: Option<MonotonicTime>,
    failure_count: u32,
    confirmed_at: MonotonicTime,
    /// The notifications of one connection are verified serially.
    verified_at: MonotonicTime,
}

#[derive(Default)]
struct Submission {
    key: RequestKey,
    order_index: usize,
    tried_endpoints: Vec<usize>,
    sent_at: MonotonicTime,
    deadline: MonotonicTime,
    refusal_count: usize,
    was_throttled: bool,
    is_decided: bool,
    may_be_pending: bool,
}

pub(super) struct Client {
    region: usize,
    config: ClientConfig,
    orders: Vec<Vec<usize>>,
    endpoints: Vec<Endpoint>,
    submissions: foldhash::HashMap<TransactionIndex, Submission>,
    resend_timeout: Duration,
    retry_balance: u32,
    tasks: TaskQueue<Task>,
    now: MonotonicTime,
}

impl Client {
    pub fn new(region: usize, environment: &Environment) -> Self {
        let groups = environment.genesis.validators.group_by_region();
        let mut groups: Vec<Vec<_>> =
            groups.iter().map(|group| group.iter().map(|index| index.to_usize()).collect()).collect();
        groups.sort_by_key(|group| environment.delays[region][environment.regions[group[0]]]);
        let (groups, config): (Vec<_>, _) =
            (groups.iter().map(Vec::as_slice).collect(), ClientConfig::default());
        Self {
            region,
            orders: (0..groups[0].len()).map(|position| build_failover_order(&groups, position)).collect(),
            endpoints: environment.regions.iter().map(|_| Endpoint::default()).collect(),
            submissions: Default::default(),
            resend_timeout: config.resend_timeout,
            retry_balance: MAX_RETRY_BALANCE,
            tasks: TaskQueue::default(),
            now: MonotonicTime(0),
            config,
        }
    }

    pub fn add_request(&mut self, time: MonotonicTime, request: Request) {
        self.tasks.push_task(time, Task::Request(request));
    }

    pub fn add_response(
        &mut self,
        mut time: MonotonicTime,
        from: usize,
        response: Response,
        environment: &Environment,
    ) {
        if let Response::Confirmations(transactions) = &response {
            let (costs, verified_at) = (&environment.costs, &mut self.endpoints[from].verified_at);
            let delay = costs.notification_delay + transactions.len() as f64 * costs.confirmation_delay;
            time = time.max(*verified_at) + Duration::from_micros(delay as u64);
            *verified_at = time;
        }
        self.tasks.push_task(time, Task::Response(from, response));
    }

    pub fn run_until(
        &mut self,
        end: MonotonicTime,
        environment: &Environment,
        tallies: &mut OutcomeTallies,
    ) -> Outbox {
        let mut outbox = Outbox::new();
        while self.tasks.get_next_time().is_some_and(|time| time < end)
            && let Some((time, task)) = self.tasks.pop_task()
        {
            self.now = time;
            match task {
                Task::Request(request) => self.send_request(request, tallies),
                Task::Response(from, response) => self.handle_response(from, response, tallies),
                Task::Flush(endpoint) => outbox.push(self.flush_call(endpoint, environment)),
                Task::Deadline(index) => self.handle_deadline(index),
            }
        }
        outbox
    }

    fn get_elapsed_us(&self) -> u64 {
        self.now.0 - LOAD_START.0
    }

    fn get_call_mut(&mut self, index: usize) -> &mut Call {
        let endpoint = &mut self.endpoints[index];
        if endpoint.call.is_none() {
            self.tasks.push_task(self.now.max(endpoint.next_flush_at), Task::Flush(index));
        }
        endpoint.call.get_or_insert_default()
    }

    fn flush_call(&mut self, to: usize, environment: &Environment) -> (MonotonicTime, Packet) {
        let call = self.endpoints[to].call.take().unwrap_or_default();
        self.endpoints[to].next_flush_at = self.now + self.config.coalescing_interval;
        let sizes = call.transactions.iter().map(|index| environment.transactions[*index].get_size());
        let packet = Packet {
            from: self.region,
            to,
            byte_count: sizes.sum::<usize>() * 4 / 3,
            payload: Payload::Call(call),
        };
        (self.now + environment.delays[self.region][environment.regions[to]], packet)
    }

    /// Returns the first endpoint of the order that is neither tried nor suspended, and probes the suspended ones.
    fn select_endpoint(&mut self, order_index: usize, tried: &[usize]) -> usize {
        let mut fallback = None;
        for position in 0..self.endpoints.len() {
            let index = self.orders[order_index][position];
            match self.endpoints[index].next_probe_at {
                _ if tried.contains(&index) => continue,
                None => return index,
                Some(time) if time <= self.now => {
                    self.endpoints[index].next_probe_at = Some(self.now + PROBE_INTERVAL);
                    self.get_call_mut(index).has_status_probe = true;
                }
                Some(_) => {}
            }
            fallback.get_or_insert(index);
        }
        fallback.unwrap_or(self.orders[order_index][0])
    }

    fn suspend_endpoint(&mut self, index: usize) {
        let endpoint = &mut self.endpoints[index];
        if endpoint.next_probe_at.is_none() {
            endpoint.next_probe_at = Some(self.now + MIN_SUSPENSION * (1 << endpoint.failure_count.min(6)));
            endpoint.failure_count += 1;
        }
    }

    fn send_request(&mut self, Request { key, endpoint, content }: Request, tallies: &mut OutcomeTallies) {
        let order_index = endpoint as usize % self.orders.len();
        if let RequestContent::Transaction(transaction) = content {
            tallies.record_send(key, key.at_us, Some(transaction.get_size()));
            self.send_submission(
                transaction.get_nonce() as usize,
                Submission { key, order_index, ..Submission::default() },
            );
        } else {
            tallies.record_send(key, key.at_us, None);
            let endpoint = self.select_endpoint(order_index, &[]);
            self.get_call_mut(endpoint).reads.push(key);
        }
    }

    fn send_submission(&mut self, index: TransactionIndex, mut submission: Submission) {
        if submission.tried_endpoints.len() < self.config.max_send_count {
            let endpoint = self.select_endpoint(submission.order_index, &submission.tried_endpoints);
            self.get_call_mut(endpoint).transactions.push(index);
            submission.tried_endpoints.push(endpoint);
            let doubling_count = submission.tried_endpoints.len().saturating_sub(PROMPT_SEND_COUNT);
            (submission.sent_at, submission.deadline) =
                (self.now, self.now + self.resend_timeout * (1 << doubling_count));
            self.tasks.push_task(submission.deadline, Task::Deadline(index));
        }
        self.submissions.insert(index, submission);
    }

    fn handle_deadline(&mut self, index: TransactionIndex) {
        if self.submissions.get(&index).is_some_and(|submission| submission.deadline == self.now)
            && let Some(submission) = self.submissions.remove(&index)
            && let Some(&endpoint) = submission.tried_endpoints.last()
        {
            if self.endpoints[endpoint].confirmed_at < submission.sent_at {
                self.suspend_endpoint(endpoint);
            }
            self.send_submission(index, Submission { may_be_pending: true, ..submission });
        }
    }

    fn handle_response(&mut self, from: usize, response: Response, tallies: &mut OutcomeTallies) {
        let time_us = self.get_elapsed_us();
        match response {
            Response::Admission(results) => {
                for (index, result) in results {
                    let Some(submission) = self.submissions.get_mut(&index) else { continue };
                    match result {
                        Ok(_) if !std::mem::replace(&mut submission.is_decided, true) => {
                            tallies.record_decision(submission.key, time_us)
                        }
                        Err(refusal) if submission.tried_endpoints.last() == Some(&from) => {
                            self.handle_refusal(from, index, refusal, tallies)
                        }
                        _ => {}
                    }
                }
            }
            Response::Confirmations(indexes) => {
                indexes.into_iter().for_each(|index| self.confirm_submission(index, tallies))
            }
            Response::Reads(keys) => keys.into_iter().for_each(|key| tallies.record_read(key, time_us)),
            Response::Status { is_active } => _ = self.endpoints[from].next_probe_at.take_if(|_| is_active),
        }
    }

    fn handle_refusal(
        &mut self,
        from: usize,
        index: TransactionIndex,
        refusal: Refusal,
        tallies: &mut OutcomeTallies,
    ) {
        let Some(mut submission) = self.submissions.remove(&index) else { return };
        submission.refusal_count += 1;
        if matches!(refusal, Refusal::Engine(SubmissionError::ChainStalled | SubmissionError::NodeBehind)) {
            self.suspend_endpoint(from);
        } else if refusal == Refusal::Overloaded || refusal == AdmissionError::MempoolFull.into() {
            let is_failed_retry = std::mem::replace(&mut submission.was_throttled, true);
            self.retry_balance = self.retry_balance.saturating_sub(is_failed_retry.into());
            if self.retry_balance == 0 && !index.is_multiple_of(32) {
                submission.refusal_count = self.config.max_refusal_count;
            }
        }
        if submission.refusal_count < self.config.max_refusal_count {
            self.send_submission(index, submission);
        } else if submission.may_be_pending || submission.is_decided {
            self.submissions.insert(index, submission);
        } else {
            tallies.record_decision(submission.key, self.get_elapsed_us());
            tallies.record_refusal(submission.key, self.get_elapsed_us());
            tallies.count_cause(format!("refused: {refusal:?}"));
        }
    }

    fn confirm_submission(&mut self, index: TransactionIndex, tallies: &mut OutcomeTallies) {
        let Some(submission) = self.submissions.remove(&index) else { return };
        let (key, time_us) = (submission.key, self.get_elapsed_us());
        if !submission.is_decided {
            tallies.record_decision(key, time_us);
        }
        tallies.record_confirmation(key, time_us, false);
        if submission.was_throttled {
            self.retry_balance = MAX_RETRY_BALANCE.min(self.retry_balance + 2);
        }
        if let [endpoint] = submission.tried_endpoints[..] {
            (self.endpoints[endpoint].failure_count, self.endpoints[endpoint].confirmed_at) = (0, self.now);
        }
        // The timeout follows 1.5 times the median latency.
        let is_short = Duration::from_micros(time_us - key.at_us) * 3 / 2 > self.resend_timeout;
        let timeout = self.resend_timeout * if is_short { 129 } else { 127 } / 128;
        self.resend_timeout = timeout.clamp(self.config.resend_timeout, 8 * self.config.resend_timeout);
    }
}
