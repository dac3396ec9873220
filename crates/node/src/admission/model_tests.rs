//! The throttle in a network of queues on virtual time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use jonquil_types::{EngineStatus, Height, NodePhase};

use super::capacity::CapacityEstimator;
use super::queues::Traffic;
use super::throttle::Throttle;

const STEP_MS: usize = 10;
const STEPS_PER_SECOND: usize = 1000 / STEP_MS;
const GOSSIP_DELAY_STEPS: usize = 10;
const MIN_BLOCK_STEPS: usize = 17;

/// Rates are in transactions per second.
#[derive(Clone)]
struct Network {
    /// Of the offered rate, by node.
    weights: Vec<usize>,
    /// Of the slowest node. Every second node is half as fast again.
    verification_speed: usize,
    /// Gossip above this rate waits where no node sees it.
    gossip_rate: usize,
    block_transaction_limit: usize,
    /// A block takes 50 ms, and the time of its transactions at this rate.
    execution_rate: usize,
    /// Nothing commits.
    outage_ms: Range<usize>,
    /// Nothing runs, and the clients then send what they have missed.
    pause_ms: Range<usize>,
}

struct ModelNode {
    throttle: Throttle,
    backlog: usize,
    gossip_count: usize,
}

#[derive(Clone, Copy, Default)]
struct StepResult {
    admitted_count: usize,
    refused_count: usize,
    refused_high_count: usize,
    /// Admitted and not committed.
    pending_count: usize,
    /// Since the last commit.
    gap_ms: usize,
}

impl ModelNode {
    /// One transaction in 32 has the first rank. Returns the admitted count.
    fn submit_transactions(&mut self, indexes: Range<usize>, result: &mut StepResult) -> usize {
        let offered_count = indexes.len();
        let refused: Vec<_> = indexes
            .filter(|index| !self.throttle.take_token(|| if index % 32 == 0 { 0.0 } else { 0.35 }))
            .collect();
        result.refused_count += refused.len();
        result.refused_high_count += refused.iter().filter(|index| *index % 32 == 0).count();
        offered_count - refused.len()
    }

    fn verify_transactions(&mut self, arrived_count: usize, speed: usize) {
        let verified_count = (self.backlog + arrived_count).min(speed / STEPS_PER_SECOND);
        self.backlog = self.backlog + arrived_count - verified_count;
        let duration = Duration::from_secs_f64(verified_count as f64 / speed as f64);
        self.throttle.estimator.record_batch(verified_count, duration);
    }
}

impl Network {
    /// Fitted to 100 two-core validators: they verify 60,000 a second, and blocks get slow above 25,000.
    fn new(weights: Vec<usize>) -> Self {
        Self {
            weights,
            verification_speed: 60_000,
            gossip_rate: 70_000,
            block_transaction_limit: 30_000,
            execution_rate: 36_000,
            outage_ms: 0..0,
            pause_ms: 0..0,
        }
    }

    /// Runs 30 s. `get_rate` maps a time in milliseconds to the offered rate.
    fn run_model(&self, get_rate: impl Fn(usize) -> usize) -> Vec<StepResult> {
        let (start, validator_count) = (Instant::now(), self.weights.len());
        let build_node = |_| ModelNode {
            throttle: Throttle::new(CapacityEstimator::new(1), start),
            backlog: 0,
            gossip_count: 0,
        };
        let mut nodes: Vec<_> = (0..validator_count).map(build_node).collect();
        let block_transaction_limit = self.block_transaction_limit;
        let mut status =
            EngineStatus { phase: NodePhase::Active, block_transaction_limit, ..Default::default() };
        let mut gossip = VecDeque::from(vec![vec![0; validator_count]; GOSSIP_DELAY_STEPS]);
        let (total_weight, mut offered) = (self.weights.iter().sum::<usize>(), 0..0);
        let (mut gossip_credit, mut pending_count, mut block_size, mut committed_at) = (0, 0, 0, 0);
        let run_step = |step: usize| {
            let (time_ms, mut result) = (step * STEP_MS, StepResult::default());
            let now = start + Duration::from_millis(time_ms as u64);
            offered.end += get_rate(time_ms) / STEPS_PER_SECOND;
            if self.pause_ms.contains(&time_ms) {
                return result;
            }
            // After a pause the clients send at ten times their rate.
            let sent = offered.start..offered.end.min(offered.start + get_rate(time_ms) / 10);
            offered.start = sent.end;
            let mut arrived_counts = vec![0; validator_count];
            gossip_credit = gossip_credit.min(0) + (self.gossip_rate / STEPS_PER_SECOND) as isize;
            while gossip_credit > 0 && gossip.len() >= GOSSIP_DELAY_STEPS {
                let counts = gossip.pop_front().unwrap();
                gossip_credit -= counts.iter().sum::<usize>() as isize;
                arrived_counts.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
            }
            let (arrived_count, mut admitted_counts) = (arrived_counts.iter().sum::<usize>(), Vec::new());
            let old_backlog = nodes[1].backlog;
            for (index, (node, weight)) in nodes.iter_mut().zip(&self.weights).enumerate() {
                node.throttle.estimator.record_status(&status, now);
                let take_traffic =
                    || Traffic { gossip_count: std::mem::take(&mut node.gossip_count), validator_count };
                node.throttle.update_limit(node.backlog, take_traffic, now);
                let indexes = sent.start * weight / total_weight..sent.end * weight / total_weight;
                admitted_counts.push(node.submit_transactions(indexes, &mut result));
                node.gossip_count += arrived_count - arrived_counts[index];
                node.verify_transactions(arrived_count, self.verification_speed * (2 + index % 2) / 2);
            }
            result.admitted_count = admitted_counts.iter().sum();
            gossip.push_back(admitted_counts);
            pending_count += result.admitted_count;
            status.selectable_transaction_count += old_backlog + arrived_count - nodes[1].backlog;
            let block_steps = MIN_BLOCK_STEPS.max(5 + block_size * STEPS_PER_SECOND / self.execution_rate);
            let gap_ms = (step - committed_at) * STEP_MS;
            // A fast node proposes, and a slow one must have verified the block.
            let is_verified =
                nodes[0].backlog + block_size <= nodes[1].backlog + status.selectable_transaction_count;
            if step >= committed_at + block_steps && is_verified && !self.outage_ms.contains(&time_ms) {
                pending_count -= block_size;
                status.selectable_transaction_count -= block_size;
                block_size = status.selectable_transaction_count.min(block_transaction_limit);
                (status.height, committed_at) = (Height(step as u64), step);
            }
            StepResult { pending_count, gap_ms, ..result }
        };
        (0..30 * STEPS_PER_SECOND).map(run_step).collect()
    }
}

fn build_weights(count: usize, get_weight: fn(usize) -> usize) -> Vec<usize> {
    (0..count).map(get_weight).collect()
}

/// The built-in workload on 100 validators, and the same with 85% through three of them.
fn list_large_ingress_weights() -> [Vec<usize>; 2] {
    let weights = build_weights(100, |index| [400, 150, 250, 200][index / 25] / (1 + index % 25));
    let add_hot_share = |(index, weight)| weight + if index < 3 { 7_000 } else { 0 };
    [weights.clone(), weights.into_iter().enumerate().map(add_hot_share).collect()]
}

fn list_ingress_weights() -> impl Iterator<Item = Vec<usize>> {
    let small_weights = [vec![1; 4], vec![1, 0, 0, 0], vec![1; 40]];
    small_weights.into_iter().chain(list_large_ingress_weights())
}

/// Has the mean `rate`, with a threefold burst each second.
fn get_bursty_rate(rate: usize, time_ms: usize) -> usize {
    if time_ms % 1000 < 100 { 3 * rate } else { rate * 7 / 9 }
}

fn list_values(
    steps: &[StepResult],
    seconds: Range<usize>,
    get_value: fn(&StepResult) -> usize,
) -> impl Iterator<Item = usize> {
    steps[seconds.start * STEPS_PER_SECOND..seconds.end * STEPS_PER_SECOND].iter().map(get_value)
}

fn count_refusals(steps: &[StepResult], seconds: Range<usize>) -> usize {
    list_values(steps, seconds, |step| step.refused_count).sum()
}

#[test]
fn surge_on_a_large_network_is_stopped_at_its_onset() {
    for weights in list_large_ingress_weights() {
        let get_rate = |time_ms| {
            if (10_000..20_000).contains(&time_ms) { 125_000 } else { get_bursty_rate(20_000, time_ms) }
        };
        let steps = Network::new(weights).run_model(get_rate);
        let pending_count = list_values(&steps, 0..30, |step| step.pending_count).max().unwrap();
        assert!(pending_count < 50_000, "{pending_count} pending");
        let gap_ms = list_values(&steps, 13..30, |step| step.gap_ms).max().unwrap();
        assert!(gap_ms <= 400, "a gap of {gap_ms} ms");
        let goodput = list_values(&steps, 13..20, |step| step.admitted_count).sum::<usize>() / 7;
        assert!(goodput > 22_000, "a goodput of {goodput}");
        assert_eq!(list_values(&steps, 0..30, |step| step.refused_high_count).sum::<usize>(), 0);
        assert_eq!(count_refusals(&steps, 0..10) + count_refusals(&steps, 22..30), 0);
    }
}

#[test]
fn fivefold_overload_of_either_stage_keeps_the_goodput_and_ends_unaided() {
    for weights in list_ingress_weights() {
        for (block_transaction_limit, capacity) in [(16_000, 20_000), (1_700, 10_000)] {
            let label = format!("weights {:?} of {}, capacity {capacity}", &weights[..4], weights.len());
            let network = Network {
                verification_speed: 20_000,
                execution_rate: 1_000_000,
                block_transaction_limit,
                ..Network::new(weights.clone())
            };
            let get_rate =
                |time_ms| if (5_000..20_000).contains(&time_ms) { 5 * capacity } else { capacity / 2 };
            let steps = network.run_model(get_rate);
            let goodput = list_values(&steps, 10..20, |step| step.admitted_count).sum::<usize>() / 10;
            let pending_count = list_values(&steps, 10..20, |step| step.pending_count).max().unwrap();
            assert!((capacity * 85 / 100..capacity * 105 / 100).contains(&goodput), "{label}: {goodput}");
            assert!(pending_count < capacity, "{label}: {pending_count} pending");
            let refused_count: usize = list_values(&steps, 0..30, |step| step.refused_high_count).sum();
            assert_eq!(refused_count + count_refusals(&steps, 22..30), 0, "{label}");
        }
    }
}

#[test]
fn start_from_idle_bursts_an_outage_and_a_pause_are_not_refused() {
    for weights in list_ingress_weights() {
        for (outage_ms, pause_ms) in [(10_000..11_900, 0..0), (0..0, 10_000..10_400), (0..0, 9_500..11_000)] {
            let label = format!("{} nodes, outage {outage_ms:?}, pause {pause_ms:?}", weights.len());
            let network =
                Network { verification_speed: 30_000, outage_ms, pause_ms, ..Network::new(weights.clone()) };
            let steps = network.run_model(|time_ms| get_bursty_rate(20_000, time_ms));
            assert_eq!(count_refusals(&steps, 0..30), 0, "{label}");
        }
    }
}

#[test]
fn small_network_takes_most_of_its_verification_speed_from_idle() {
    let network =
        Network { gossip_rate: 1_000_000, execution_rate: 200_000, ..Network::new(vec![8, 3, 5, 4]) };
    assert_eq!(count_refusals(&network.run_model(|time_ms| get_bursty_rate(48_000, time_ms)), 0..30), 0);
}
