//! Limits the retries of transactions that an upstream has refused as overloaded. Retrying all that an overloaded network
//! refuses would multiply the overload.

use std::time::Duration;

use foldhash::HashMap;
use jonquil_submission::ClientId;
use jonquil_types::TokenBucket;
use tokio::time::Instant;

const RETRY_COST: Duration = Duration::from_millis(5);
const RETRY_BURST: Duration = Duration::from_secs(1);
/// A retry that succeeds shows that only its upstream is overloaded or faulty, so it earns further retries. At most this
/// many are saved.
const MAX_EARNED_RETRY_COUNT: usize = 4096;
/// A client is *failing* for this long after a retry of its own has failed.
const FAILURE_DURATION: Duration = Duration::from_secs(5);

struct Account {
    bucket: TokenBucket<Instant>,
    earned_count: usize,
}

pub(super) struct RetryBudget {
    /// Indexed by whether the client is failing, so that a flood that all upstreams refuse takes no retry from the others.
    accounts: [Account; 2],
    /// The budgets bound the rate of failed retries, and so its size.
    failure_ends: HashMap<ClientId, Instant>,
}

impl Account {
    fn take_token(&mut self, now: Instant) -> bool {
        let is_available = self.bucket.get_debt(now) < RETRY_BURST;
        if is_available {
            self.bucket.add_cost(RETRY_COST, now);
        }
        is_available
    }
}

impl RetryBudget {
    pub fn new() -> Self {
        let build_account = |_| Account { bucket: TokenBucket::new(Instant::now()), earned_count: 0 };
        Self { accounts: std::array::from_fn(build_account), failure_ends: HashMap::default() }
    }

    fn is_failing(&self, client: ClientId) -> bool {
        self.failure_ends.get(&client).is_some_and(|end| Instant::now() < *end)
    }

    pub fn take_retry(&mut self, client: ClientId) -> bool {
        let (is_failing, now) = (self.is_failing(client), Instant::now());
        let account = &mut self.accounts[usize::from(is_failing)];
        if account.earned_count > 0 {
            account.earned_count -= 1;
            return true;
        }
        let is_available = account.take_token(now);
        // The failing clients get only what the others leave.
        if is_available && !is_failing {
            self.accounts[1].take_token(now);
        }
        is_available
    }

    /// A transaction that was accepted after `retry_count` retries returns those, and earns one more.
    pub fn record_acceptance(&mut self, client: ClientId, retry_count: usize) {
        let account = &mut self.accounts[usize::from(self.is_failing(client))];
        account.earned_count = MAX_EARNED_RETRY_COUNT.min(account.earned_count + retry_count + 1);
    }

    pub fn record_failure(&mut self, client: ClientId) {
        let now = Instant::now();
        if self.failure_ends.len() == self.failure_ends.capacity() {
            self.failure_ends.retain(|_, end| now < *end);
            self.failure_ends.reserve(self.failure_ends.len());
        }
        self.failure_ends.insert(client, now + FAILURE_DURATION);
    }
}
