//! Bounds the CPU time that peers can cause by omitting data shards. A frame beyond the budget arrives over TCP.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_types::TokenBucket;
use parking_lot::Mutex;

/// An estimate of the CPU time of one decoding, which hardly depends on the size of the frame.
const DECODING_COST: Duration = Duration::from_micros(500);
/// The peers have equal shares of this fraction of a thread. The pool has as much again.
const CORE_FRACTION: f64 = 0.2;
pub(super) const DECODING_BURST_COUNT: u32 = 8;

/// The budget that any link of a node may use beyond its own share. Clones share it.
#[derive(Clone)]
pub struct DecodingPool(Arc<Mutex<TokenBucket<Instant>>>);

/// The budget of one link.
pub struct DecodingBudget {
    own_tokens: TokenBucket<Instant>,
    peer_count: usize,
    pool: DecodingPool,
}

impl DecodingPool {
    pub fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(TokenBucket::new(now))))
    }

    pub fn create_budget(&self, peer_count: usize, now: Instant) -> DecodingBudget {
        DecodingBudget { own_tokens: TokenBucket::new(now), peer_count, pool: self.clone() }
    }
}

impl DecodingBudget {
    pub(super) fn take_token(&mut self, now: Instant) -> bool {
        let take_from = |tokens: &mut TokenBucket<Instant>, share_count: usize| {
            let interval = DECODING_COST.mul_f64(share_count as f64 / CORE_FRACTION);
            let has_token = tokens.get_debt(now) < interval * DECODING_BURST_COUNT;
            if has_token {
                tokens.add_cost(interval, now);
            }
            has_token
        };
        take_from(&mut self.own_tokens, self.peer_count) || take_from(&mut self.pool.0.lock(), 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_link_uses_the_pool_but_no_share_of_another() {
        let now = Instant::now();
        let pool = DecodingPool::new(now);
        let [mut busy, mut other] = [(); 2].map(|()| pool.create_budget(100, now));
        let mut counts = [0, 0];
        for time in (0..10_000).map(|elapsed_ms| now + Duration::from_millis(elapsed_ms)) {
            counts[0] += (0..100).filter(|_| busy.take_token(time)).count();
            counts[1] += usize::from(other.take_token(time));
        }
        assert_eq!(counts, [4000 + 8 + 40 + 8, 40 + 8]);
    }
}
