//! The verification threads, and the throttle in a network of queues on virtual time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use jonquil_types::testing::sign_transaction;
use jonquil_types::{ChainId, Height, Priority, PublicKey, Timestamp, TransactionVerifier};

use super::capacity::CapacityEstimator;
use super::queues::Traffic;
use super::throttle::Throttle;
use super::usage::AccountUsage;
use super::*;
use crate::inbox::Input;

const CHAIN_ID: ChainId = ChainId([1; 32]);
const STEP_MS: usize = 10;
const GOSSIP_DELAY_STEPS: usize = 10;
/// Per step, which is 20,000 per second.
const VERIFICATION_SPEED: usize = 200;
const BLOCK_STEPS: usize = 20;

fn build_verifier() -> AdmissionVerifier {
    let verifier = Arc::new(CachingVerifier::new(CHAIN_ID, TransactionVerifier::default()));
    AdmissionVerifier::new(verifier, 2, 4, Arc::default())
}

#[test]
fn several_threads_keep_the_order_and_isolate_a_forged_signature() {
    let verifier = build_verifier();
    for nonce in 0..3_000 {
        let chain_id = if nonce == 10 { ChainId([2; 32]) } else { CHAIN_ID };
        let transaction = sign_transaction(chain_id, 0, nonce, Timestamp(0), b"");
        verifier.queue_submission(vec![transaction], oneshot::channel().0);
    }
    let mut inputs = Vec::new();
    std::thread::scope(|scope| {
        (0..4).for_each(|_| drop(scope.spawn(|| verifier.verify_until_closed())));
        while inputs.len() < 3_000 {
            verifier.inbox.take_batch(Instant::now() + Duration::from_secs(1), &mut inputs);
        }
        verifier.close_queues();
    });
    for (nonce, (_, input)) in (0..).zip(inputs) {
        let Input::Submission { results, .. } = input else { panic!("expected a submission") };
        assert_eq!(results[0].as_ref().ok().map(|item| item.get_nonce()), (nonce != 10).then_some(nonce));
    }
}

#[test]
fn overload_refuses_single_items_but_not_a_resend() {
    let verifier = build_verifier();
    let sign_item = |nonce| sign_transaction(CHAIN_ID, 0, nonce, Timestamp(0), b"");
    let transactions: Vec<_> = (0..500).map(sign_item).collect();
    verifier.verifier.verify_transactions(transactions[499..].to_vec());
    let status = EngineStatus {
        selectable_transaction_count: 1 << 20,
        block_transaction_limit: 1,
        ..Default::default()
    };
    verifier.record_status(&status);
    let verdicts = verifier.screen_transactions(&transactions);
    assert_eq!([0, 498, 499].map(|index| verdicts[index]), [true, false, true]);
}

#[test]
fn rank_prefers_light_accounts_and_high_priority() {
    let now = Instant::now();
    let (mut usage, account) = (AccountUsage::new(SeedableRandomState::fixed(), now), PublicKey([1; 32]));
    let idle_rank = usage.compute_rank(account, Priority::Normal);
    (0..50).for_each(|_| usage.record_transaction(account));
    assert!(usage.compute_rank(account, Priority::High) < idle_rank);
    (0..100_000).for_each(|_| usage.record_transaction(account));
    assert!(usage.compute_rank(account, Priority::High) > idle_rank);
    assert!(usage.compute_rank(account, Priority::Normal) < 1.0);
    usage.decay_counters(now + Duration::from_secs(10));
    assert_eq!(usage.compute_rank(account, Priority::Normal), idle_rank);
}

/// One node's verification queue, as runs of (origin, count).
struct ModelNode {
    throttle: Throttle,
    queue: VecDeque<(usize, usize)>,
    traffic: Traffic,
    status: EngineStatus,
}

#[derive(Clone, Copy, Default)]
struct StepResult {
    admitted_count: usize,
    refused_count: usize,
    refused_high_count: usize,
    verification_backlog: usize,
    selectable_count: usize,
}

impl ModelNode {
    fn count_backlog(&self) -> usize {
        self.queue.iter().map(|run| run.1).sum()
    }

    /// One transaction in 32 has the first rank. Returns the admitted count.
    fn submit_transactions(&mut self, indexes: Range<usize>, result: &mut StepResult, now: Instant) -> usize {
        let (backlog, origins) = (self.count_backlog(), vec![Default::default(); self.traffic.origins.len()]);
        let empty = Traffic { origins, ..Default::default() };
        self.throttle.update_limit(backlog, || std::mem::replace(&mut self.traffic, empty), now);
        let offered_count = indexes.len();
        let refused: Vec<_> = indexes
            .filter(|index| !self.throttle.take_token(|| if index % 32 == 0 { 0.0 } else { 0.26 }))
            .collect();
        result.refused_count += refused.len();
        result.refused_high_count += refused.iter().filter(|index| *index % 32 == 0).count();
        self.traffic.submitted_count += offered_count - refused.len();
        offered_count - refused.len()
    }

    fn verify_transactions(&mut self, own_index: usize) {
        let mut verified_count = 0;
        while verified_count < VERIFICATION_SPEED
            && let Some((origin, count)) = self.queue.pop_front()
        {
            let taken_count = count.min(VERIFICATION_SPEED - verified_count);
            verified_count += taken_count;
            self.traffic.origins[origin].served_count += if origin == own_index { 0 } else { taken_count };
            if taken_count < count {
                self.queue.push_front((origin, count - taken_count));
            }
        }
        let duration =
            Duration::from_millis(STEP_MS as u64) * verified_count as u32 / VERIFICATION_SPEED as u32;
        self.throttle.estimator.record_batch(verified_count, duration);
        self.status.selectable_transaction_count += verified_count;
    }
}

/// Runs 30 s. `get_rate` maps a time in milliseconds to the rate that the nodes share by `weights`.
fn run_model(
    weights: &[usize],
    block_transaction_limit: usize,
    outage_ms: Range<usize>,
    get_rate: impl Fn(usize) -> usize,
) -> Vec<StepResult> {
    let (start, node_count) = (Instant::now(), weights.len());
    let build_node = |_| ModelNode {
        throttle: Throttle::new(CapacityEstimator::new(1), node_count, start),
        queue: VecDeque::new(),
        traffic: Traffic { origins: vec![Default::default(); node_count], ..Default::default() },
        status: EngineStatus { block_transaction_limit, ..Default::default() },
    };
    let mut nodes: Vec<_> = (0..node_count).map(build_node).collect();
    let mut gossip = VecDeque::from(vec![vec![0; node_count]; GOSSIP_DELAY_STEPS]);
    let (mut offered_count, total_weight) = (0, weights.iter().sum::<usize>());
    let run_step = |step: usize| {
        let (time_ms, mut result) = (step * STEP_MS, StepResult::default());
        let now = start + Duration::from_millis(time_ms as u64);
        let offered = offered_count..offered_count + get_rate(time_ms) * STEP_MS / 1000;
        offered_count = offered.end;
        let (arrived_counts, mut admitted_counts) = (gossip.pop_front().unwrap(), Vec::new());
        for (index, (node, weight)) in nodes.iter_mut().zip(weights).enumerate() {
            let indexes = offered.start * weight / total_weight..offered.end * weight / total_weight;
            admitted_counts.push(node.submit_transactions(indexes, &mut result, now));
            for (origin, arrived_count) in arrived_counts.iter().enumerate() {
                let count = if origin == index { admitted_counts[index] } else { *arrived_count };
                node.traffic.arrived_count += count;
                node.traffic.origins[origin].arrived_count += count;
                node.queue.extend((count > 0).then_some((origin, count)));
            }
            node.verify_transactions(index);
            if step.is_multiple_of(BLOCK_STEPS) && !outage_ms.contains(&time_ms) {
                node.status.height = Height(step as u64 + 1);
                let count = &mut node.status.selectable_transaction_count;
                *count = count.saturating_sub(block_transaction_limit);
            }
            node.throttle.estimator.record_status(&node.status, now);
        }
        result.admitted_count = admitted_counts.iter().sum();
        gossip.push_back(admitted_counts);
        let selectable_count = nodes[0].status.selectable_transaction_count;
        StepResult { verification_backlog: nodes[0].count_backlog(), selectable_count, ..result }
    };
    (0..30_000 / STEP_MS).map(run_step).collect()
}

fn list_ingress_weights() -> [Vec<usize>; 5] {
    let build_weights = |count, get_weight: fn(usize) -> usize| (0..count).map(get_weight).collect();
    [
        build_weights(4, |_| 1),
        build_weights(40, |_| 1),
        build_weights(40, |index| if index < 3 { 50 } else { 1 }),
        build_weights(4, |index| usize::from(index == 0)),
        // The built-in workload on 100 validators.
        build_weights(100, |index| [400, 150, 250, 200][index / 25] / (1 + index % 25)),
    ]
}

#[test]
fn fivefold_overload_keeps_the_goodput_and_ends_unaided() {
    for weights in list_ingress_weights() {
        for (block_limit, capacity) in [(16_000, 20_000), (2_000, 10_000)] {
            let get_rate =
                |time_ms| if (5_000..20_000).contains(&time_ms) { 5 * capacity } else { capacity / 2 };
            let steps = run_model(&weights, block_limit, 0..0, get_rate);
            let sum_steps = |seconds: Range<usize>, get_value: fn(&StepResult) -> usize| -> usize {
                steps[seconds.start * 100..seconds.end * 100].iter().map(get_value).sum()
            };
            let label = format!("weights {:?} of {}, capacity {capacity}", &weights[..4], weights.len());
            let goodput = sum_steps(10..20, |step| step.admitted_count) / 10;
            assert!((capacity * 85 / 100..capacity * 105 / 100).contains(&goodput), "{label}: {goodput}");
            let backlog = steps[1000..2000].iter().map(|step| step.verification_backlog).max().unwrap();
            assert!(backlog < 20 * VERIFICATION_SPEED, "{label}: verification backlog {backlog}");
            let backlog = steps.iter().map(|step| step.verification_backlog).max().unwrap();
            assert!(
                backlog < 85 * VERIFICATION_SPEED,
                "{label}: verification backlog {backlog} at the onset"
            );
            let backlog = steps[1000..2000].iter().map(|step| step.selectable_count).max().unwrap();
            assert!(backlog < capacity, "{label}: {backlog} selectable");
            assert_eq!(sum_steps(0..30, |step| step.refused_high_count), 0, "{label}");
            assert_eq!(sum_steps(22..30, |step| step.refused_count), 0, "{label}");
        }
    }
}

#[test]
fn bursts_and_a_short_outage_are_not_refused() {
    for weights in list_ingress_weights() {
        let get_rate = |time_ms| if time_ms % 1000 < 100 { 3 * 18_000 } else { 14_000 };
        let steps = run_model(&weights, 5_000, 10_000..11_900, get_rate);
        assert_eq!(steps.iter().map(|step| step.refused_count).sum::<usize>(), 0);
    }
}
