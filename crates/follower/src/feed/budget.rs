//! Limits what the feed reads and sends on request.
//!
//! A follower that is behind gets no pushed bodies, and may request as many bytes as the chain commits instead: its
//! [`Allowance`]. Only the excess comes from the [`SharedBudget`], so the lag of the followers shrinks at that rate,
//! however many they are and however fast the chain is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use jonquil_engine::SyncRequest;
use jonquil_types::TokenBucket;
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, oneshot, watch};
use tokio::time::{Instant, sleep};

/// Charged to the shared budget on top of each response, so that it also bounds the disk reads.
const RESPONSE_OVERHEAD_BYTES: usize = 8 << 10;
/// At a low rate the overhead shrinks to allow this many small responses, which outpaces the shortest block interval.
const MIN_RESPONSES_PER_SECOND: u64 = 4000;
/// Responses are sent without a pause until they are this far ahead of the rate.
const MAX_DEBT: Duration = Duration::from_millis(50);
/// A turn ends with the response that takes it to this cost.
const MAX_TURN_BYTES: usize = 256 << 10;

/// The bytes of the chain that one connection slot may still request. It outlives its connections, so that reconnecting
/// cancels no debt.
pub(super) struct Allowance {
    /// The recent blocks as a range of all committed bytes. The allowance for earlier ones has expired.
    recent_bytes: watch::Receiver<Range<u64>>,
    /// The end of the committed bytes that are spent. One large response can take it beyond the end of `recent_bytes`.
    spent_bytes: u64,
}

/// Gives one request queue at a time a turn: alternately the one with the least lag, which then soon leaves the budget
/// to the others, and the one whose last turn is the oldest, so that no follower can starve another.
pub(super) struct SharedBudget {
    bytes_per_second: u64,
    state: Mutex<BudgetState>,
}

struct BudgetState {
    tokens: TokenBucket<Instant>,
    is_taken: bool,
    turn_count: u64,
    /// By queue ID.
    waiters: BTreeMap<u64, Waiter>,
}

struct Waiter {
    claim: Claim,
    sender: oneshot::Sender<BudgetTurn>,
}

/// What decides the order of the turns.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub queue_id: u64,
    /// In blocks.
    pub lag: u64,
    pub last_turn_at: Instant,
}

/// Dropping it starts the next turn.
pub(super) struct BudgetTurn(Option<Arc<SharedBudget>>);

/// Pays for the responses of one turn.
pub(super) enum Payer {
    Allowance(OwnedMutexGuard<Allowance>),
    Budget(BudgetTurn),
}

impl Allowance {
    pub fn new(recent_bytes: watch::Receiver<Range<u64>>) -> Self {
        Self { recent_bytes, spent_bytes: 0 }
    }

    pub async fn wait_for_credit(allowance: &Arc<tokio::sync::Mutex<Self>>) -> Result<Payer> {
        let mut allowance = allowance.clone().lock_owned().await;
        let spent_bytes = allowance.spent_bytes;
        allowance.recent_bytes.wait_for(|recent| recent.end > spent_bytes).await?;
        Ok(Payer::Allowance(allowance))
    }
}

impl SharedBudget {
    pub fn new(bytes_per_second: u64) -> Arc<Self> {
        let tokens = TokenBucket::new(Instant::now());
        let state = BudgetState { tokens, is_taken: false, turn_count: 0, waiters: BTreeMap::new() };
        Arc::new(Self { bytes_per_second, state: state.into() })
    }

    pub async fn wait_for_turn(self: &Arc<Self>, claim: Claim) -> Result<Payer> {
        let (sender, receiver) = oneshot::channel();
        let was_taken = {
            let mut state = self.state.lock();
            state.waiters.retain(|_, waiter| !waiter.sender.is_closed());
            state.waiters.insert(claim.queue_id, Waiter { claim, sender });
            std::mem::replace(&mut state.is_taken, true)
        };
        if !was_taken {
            self.start_next_turn();
        }
        let turn = receiver.await?;
        if let Some(pause) = self.get_debt().checked_sub(MAX_DEBT) {
            sleep(pause).await;
        }
        Ok(Payer::Budget(turn))
    }

    fn start_next_turn(self: &Arc<Self>) {
        let mut state = self.state.lock();
        loop {
            let prefers_least_lag = state.turn_count.is_multiple_of(2);
            let claims = state.waiters.values().map(|waiter| waiter.claim);
            let next =
                claims.min_by_key(|claim| (prefers_least_lag.then_some(claim.lag), claim.last_turn_at));
            let Some(waiter) = next.and_then(|claim| state.waiters.remove(&claim.queue_id)) else {
                return state.is_taken = false;
            };
            match waiter.sender.send(BudgetTurn(Some(self.clone()))) {
                Ok(()) => return,
                Err(mut turn) => turn.0 = None,
            }
        }
    }

    fn get_debt(&self) -> Duration {
        self.state.lock().tokens.get_debt(Instant::now())
    }

    fn compute_overhead_bytes(&self) -> usize {
        (RESPONSE_OVERHEAD_BYTES as u64).min(self.bytes_per_second.div_ceil(MIN_RESPONSES_PER_SECOND))
            as usize
    }
}

impl Drop for BudgetTurn {
    fn drop(&mut self) {
        self.0.take().inspect(SharedBudget::start_next_turn);
    }
}

impl Payer {
    /// Returns whether the turn may continue.
    fn charge_response(&mut self, cost_bytes: usize) -> bool {
        match self {
            Self::Allowance(allowance) => {
                let recent = allowance.recent_bytes.borrow().clone();
                allowance.spent_bytes = allowance.spent_bytes.max(recent.start) + cost_bytes as u64;
                allowance.spent_bytes < recent.end
            }
            Self::Budget(BudgetTurn(budget)) => budget.as_ref().is_some_and(|budget| {
                let cost_bytes = cost_bytes + budget.compute_overhead_bytes();
                budget.state.lock().tokens.add_bytes(cost_bytes, budget.bytes_per_second, Instant::now());
                budget.get_debt() <= MAX_DEBT
            }),
        }
    }

    /// Returns the responses to the first of `requests` and to those that follow within the credit and `MAX_TURN_BYTES`.
    /// `read` may block, and also returns its cost in bytes. Once it has started, the turn holds and charges the payer
    /// even if its connection closes.
    ///
    /// A turn waits twice for the scheduler, so on busy cores one per request would limit all followers together to a few
    /// dozen blocks a second.
    pub async fn run_turn(
        mut self,
        requests: Vec<SyncRequest>,
        read: impl Fn(SyncRequest) -> (Bytes, usize) + Send + 'static,
    ) -> Result<Vec<Bytes>> {
        // A turn that its queue leaves unused, because its allowance has renewed, does not count.
        if let Self::Budget(BudgetTurn(Some(budget))) = &self {
            budget.state.lock().turn_count += 1;
        }
        let task = tokio::task::spawn_blocking(move || {
            let (mut frames, mut turn_bytes) = (Vec::new(), 0);
            for (frame, cost_bytes) in requests.into_iter().map(read) {
                frames.push(frame);
                turn_bytes += cost_bytes;
                if !self.charge_response(cost_bytes) || turn_bytes >= MAX_TURN_BYTES {
                    break;
                }
            }
            frames
        });
        Ok(task.await?)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn build_claim(queue_id: u64, lag: u64) -> Claim {
        Claim { queue_id, lag, last_turn_at: Instant::now() }
    }

    async fn count_responses(payer: Payer, cost_bytes: usize) -> usize {
        let requests = vec![SyncRequest::Manifest; 16];
        payer.run_turn(requests, move |_| (Bytes::new(), cost_bytes)).await.unwrap().len()
    }

    #[test]
    fn low_sync_limit_is_spent_on_the_bytes_of_small_blocks() {
        let (rate, block_bytes) = (140_000, 900);
        assert!(rate as usize / (block_bytes + SharedBudget::new(rate).compute_overhead_bytes()) > 140);
        assert_eq!(SharedBudget::new(48_000_000).compute_overhead_bytes(), 8 << 10);
    }

    #[tokio::test]
    async fn one_turn_answers_the_queued_requests_within_its_limits() {
        for (rate, cost_bytes, expected_count) in
            [(u64::MAX, 10_000, 16), (u64::MAX, MAX_TURN_BYTES / 2, 2), (1, 10_000, 1)]
        {
            let payer = SharedBudget::new(rate).wait_for_turn(build_claim(0, 0)).await.unwrap();
            assert_eq!(count_responses(payer, cost_bytes).await, expected_count);
        }
    }

    #[tokio::test]
    async fn an_abandoned_read_holds_and_charges_the_budget() {
        let budget = SharedBudget::new(1);
        let (end_signal, receiver) = std::sync::mpsc::channel::<()>();
        let read = move |_| {
            _ = receiver.recv();
            (Bytes::new(), 1_000_000)
        };
        let payer = budget.wait_for_turn(build_claim(0, 0)).await.unwrap();
        assert!(payer.run_turn(vec![SyncRequest::Manifest], read).now_or_never().is_none());
        assert!(budget.wait_for_turn(build_claim(1, 0)).now_or_never().is_none());
        drop(end_signal);
        while budget.state.lock().is_taken {
            tokio::task::yield_now().await;
        }
        assert!(budget.get_debt() > Duration::from_secs(3600));
    }

    #[tokio::test]
    async fn allowance_follows_the_chain_keeps_its_debt_and_expires() {
        let (sender, recent_bytes) = watch::channel(0..0);
        let allowance = Arc::new(Allowance::new(recent_bytes).into());
        for (recent, cost_bytes, expected_count) in [
            (0..0, 1, 0),
            (0..3000, 1000, 3),
            (0..4000, 5000, 1),
            (0..8000, 1, 0),
            (98_000..100_000, 1000, 2),
        ] {
            sender.send_replace(recent.clone());
            let count = match Allowance::wait_for_credit(&allowance).now_or_never() {
                Some(payer) => count_responses(payer.unwrap(), cost_bytes).await,
                None => 0,
            };
            assert_eq!(count, expected_count, "{recent:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn least_lag_gets_every_other_turn_and_no_queue_starves() {
        let (budget, turns) = (SharedBudget::new(MAX_TURN_BYTES as u64), Arc::new(Mutex::new(Vec::new())));
        for lag in [300, 100, 200] {
            let (budget, turns) = (budget.clone(), turns.clone());
            // A follower has one queue, whose next request waits during the turn of another.
            tokio::spawn(async move {
                loop {
                    let payer = budget.wait_for_turn(build_claim(lag, lag)).await.unwrap();
                    turns.lock().push(lag);
                    count_responses(payer, MAX_TURN_BYTES).await;
                }
            });
        }
        sleep(Duration::from_secs(120)).await;
        let counts = [100, 200, 300].map(|lag| turns.lock().iter().filter(|it| **it == lag).count());
        assert!(counts[0] >= 55 && counts[1] >= 25 && counts[2] >= 25, "{counts:?}");
    }
}
