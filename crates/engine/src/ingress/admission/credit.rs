//! Bounds the work that this origin has admitted and the chain has not committed. Commits return the credit, so
//! admission follows the chain's pace as a TCP sender follows its acknowledgements.

use std::time::Duration;

use jonquil_mempool::Mempool;
use jonquil_types::{MonotonicTime, Transaction, TransactionId, ValidatorIndex};

use super::holdings::{Allowance, CreditKind, Holding, Holdings};
use super::ticket::Ticket;
use crate::decaying_sum::DecayingSum;
use crate::ingress::Conditions;

/// A full window counts for this long. Each commit frees a part of it, which all origins would otherwise take at once.
const CONGESTION_DURATION: Duration = Duration::from_millis(500);

/// The reserve for removals, in shares of the unsaturated window. At the onset of an overload the other submissions take
/// far more than a saturated chain allows, so no other credit returns for several windows.
const RESERVE_FACTOR: f64 = 1.5;
/// The chain is saturated once this many commits have left the window full. The first one drains a burst or a failed round.
const SATURATION_COMMIT_COUNT: u32 = 2;

/// It spans more than a window. Otherwise what an origin admits would enlarge its share by more than it uses.
type Demand = DecayingSum<1200>;

struct Publication {
    id: TransactionId,
    /// That of the pool after the insertion.
    arrival_count: u64,
    holding: Holding,
    /// No commit returns the credit of a post-dated transaction, so it returns at this time.
    release_at: Option<MonotonicTime>,
}

pub(crate) struct Credit {
    own_index: ValidatorIndex,
    /// The work that each origin has recently gossiped.
    demands: Vec<Demand>,
    /// The number of the transactions in all `demands`.
    transaction_count: Demand,
    /// The block space of those transactions.
    space: Demand,
    /// Until this time the origin keeps to its share.
    congested_until: MonotonicTime,
    /// The commits that have left the window full since the congestion began.
    full_commit_count: u32,
    publications: Vec<Publication>,
    /// Has `publications`, and the submissions that are being verified.
    holdings: Holdings,
    /// The part of `holdings` that is being verified.
    unpublished_work: u64,
    unpublished_space: u64,
}

fn build_holding(ticket: Ticket) -> Holding {
    Holding {
        client: ticket.client,
        kind: ticket.credit_kind,
        work: ticket.charge.work,
        signer_index: None,
        is_signer_specific: false,
    }
}

impl Credit {
    pub(super) fn new(own_index: ValidatorIndex, validator_count: usize, seed: u64) -> Self {
        let demands = vec![Demand::default(); validator_count];
        Self {
            own_index,
            demands,
            transaction_count: Demand::default(),
            space: Demand::default(),
            congested_until: MonotonicTime(0),
            full_commit_count: 0,
            publications: Vec::new(),
            holdings: Holdings::new(seed),
            unpublished_work: 0,
            unpublished_space: 0,
        }
    }

    pub(crate) fn get_holdings(&self) -> &Holdings {
        &self.holdings
    }

    pub(super) fn enter_epoch(&mut self, own_index: ValidatorIndex, validator_count: usize) {
        (self.own_index, self.demands) = (own_index, vec![Demand::default(); validator_count]);
        self.space = Demand::default();
    }

    /// Returns the work per second that `origin` has recently gossiped.
    pub(crate) fn get_demand(&self, origin: ValidatorIndex, now: MonotonicTime) -> f64 {
        self.demands[origin.to_usize()].get_rate(now)
    }

    pub(crate) fn record_demand(
        &mut self,
        origin: ValidatorIndex,
        work: u64,
        count: usize,
        now: MonotonicTime,
    ) {
        self.transaction_count.add_amount(count as u64, now);
        self.demands[origin.to_usize()].add_amount(work, now);
    }

    pub(crate) fn record_space(&mut self, space: u64, now: MonotonicTime) {
        self.space.add_amount(space, now);
    }

    /// Returns `window`, or the work with which the recent mix of transactions fills `space_window` if that is less.
    pub(crate) fn limit_window(&self, window: f64, space_window: f64, now: MonotonicTime) -> f64 {
        let work = self.demands.iter().map(|demand| demand.get_rate(now)).sum::<f64>()
            + self.unpublished_work as f64;
        let space = self.space.get_rate(now) + self.unpublished_space as f64;
        if space < 1.0 { window } else { window.min(space_window * work / space) }
    }

    /// Returns this origin's fraction of the window. The shares follow the demands, but no origin counts for more
    /// than this one. A flood therefore leaves at least an equal share, and the busiest origins yield until all
    /// that want more are equal.
    fn compute_share(&self, now: MonotonicTime) -> f64 {
        let own_demand = self.get_demand(self.own_index, now) + 1.0;
        own_demand
            / (self.demands.iter().map(|demand| demand.get_rate(now).min(own_demand)).sum::<f64>() + 1.0)
    }

    /// Returns what is left of this origin's share of `total_window`, or of the whole window while that has not
    /// been full recently. `pending_count` covers the transactions of all origins. `undecided_count` has those that an
    /// upcoming proposer has found in undecided blocks. They take room and prolong a congestion, but begin none: a failed
    /// round leaves as many.
    fn compute_available_work(
        &mut self,
        total_window: f64,
        pending_count: usize,
        undecided_count: usize,
        has_committed: bool,
        now: MonotonicTime,
    ) -> u64 {
        if now >= self.congested_until {
            self.full_commit_count = 0;
        }
        let total_demand: f64 = self.demands.iter().map(|demand| demand.get_rate(now)).sum();
        let mean_work = total_demand / self.transaction_count.get_rate(now).max(f64::MIN_POSITIVE);
        let compute_spare_work = |count: f64| {
            total_window
                - (count * mean_work + self.unpublished_work as f64)
                    .max(self.holdings.get_total_work() as f64)
        };
        let spare_work = compute_spare_work(pending_count as f64 + undecided_count as f64);
        let own_work = ((total_window * self.compute_share(now)).ceil() as u64)
            .saturating_sub(self.holdings.get_total_work());
        // The window of a validator that is faster than the quorum has room even while the overload lasts.
        let is_overloaded = own_work == 0 && self.is_saturated();
        if compute_spare_work(pending_count as f64) <= 0.0 {
            self.congested_until = now + CONGESTION_DURATION;
            self.full_commit_count = self.full_commit_count.saturating_add(has_committed.into());
        } else if (spare_work <= 0.0 || is_overloaded) && now < self.congested_until {
            // Otherwise every origin would take a whole window while the previous one still waits for its execution.
            self.congested_until = now + CONGESTION_DURATION;
        }
        if now < self.congested_until { own_work } else { own_work.max(spare_work as u64) }
    }

    pub(super) fn compute_allowance(
        &mut self,
        has_committed: bool,
        mempool: &Mempool,
        conditions: &Conditions,
        now: MonotonicTime,
    ) -> Allowance {
        let pending_count = mempool.get_selectable_count() + mempool.store.get_index().get_unverified_count();
        let undecided_count = mempool.get_current_count() - mempool.get_selectable_count();
        let total_window = self.limit_window(conditions.total_window, conditions.space_window, now);
        let window =
            if self.is_saturated() { total_window.min(conditions.saturated_window) } else { total_window };
        let common_work =
            self.compute_available_work(window, pending_count, undecided_count, has_committed, now);
        let share = self.compute_share(now);
        let share_work = (window * share).ceil() as u64;
        let overdraft_work = (total_window.min(conditions.saturated_window) * share).ceil() as u64;
        let reserve_work = (total_window * share * RESERVE_FACTOR) as u64;
        let free_works = [
            common_work,
            overdraft_work.saturating_sub(self.holdings.get_kind_work(CreditKind::Overdraft)),
            reserve_work.saturating_sub(self.holdings.get_kind_work(CreditKind::Reserve)),
        ];
        Allowance { free_works, share_work }
    }

    pub(crate) fn is_saturated(&self) -> bool {
        self.full_commit_count >= SATURATION_COMMIT_COUNT
    }

    /// A submission that has timed out shows the saturation sooner than the commits.
    pub(super) fn record_timeout(&mut self) {
        self.full_commit_count = SATURATION_COMMIT_COUNT;
    }

    pub(super) fn charge_work(&mut self, ticket: Ticket) {
        self.holdings.add_holding(build_holding(ticket));
        self.unpublished_work += ticket.charge.work;
        self.unpublished_space += ticket.charge.space;
    }

    pub(super) fn refund_work(&mut self, ticket: Ticket) {
        self.holdings.remove_holding(build_holding(ticket));
        self.unpublished_work -= ticket.charge.work;
        self.unpublished_space -= ticket.charge.space;
    }

    /// Keeps the charge of `ticket` outstanding while `transaction` is pending, and at most until `release_at`.
    pub(super) fn record_publication(
        &mut self,
        transaction: &Transaction,
        ticket: Ticket,
        mempool: &Mempool,
        release_at: Option<MonotonicTime>,
        now: MonotonicTime,
    ) {
        self.unpublished_work -= ticket.charge.work;
        self.unpublished_space -= ticket.charge.space;
        self.record_space(ticket.charge.space, now);
        self.record_demand(self.own_index, ticket.charge.work, 1, now);
        let signer = transaction.get_signer();
        let is_specific = mempool.rules.is_removal(transaction)
            || release_at.is_none() && transaction.is_in_session() && mempool.has_post_dated_signer(signer);
        let holding = self.holdings.assign_signer(build_holding(ticket), signer, is_specific);
        let arrival_count = mempool.get_arrival_count();
        self.publications.push(Publication { id: transaction.get_id(), arrival_count, holding, release_at });
    }

    /// Refunds each transaction that has left the pool, through a commit or because none can include it. Those
    /// that were published after the committed block had arrived are left to a later commit.
    pub(super) fn refund_finished(&mut self, mempool: &Mempool, now: MonotonicTime) {
        let end =
            self.publications.partition_point(|it| it.arrival_count <= mempool.get_decided_arrival_count());
        let ids = Vec::from_iter(self.publications[..end].iter().map(|publication| publication.id));
        let mut availabilities = mempool.list_availabilities(&ids).into_iter();
        let is_finished = |publication: &mut Publication| {
            availabilities.next().flatten().is_none()
                || publication.release_at.is_some_and(|time| time <= now)
        };
        self.publications
            .extract_if(..end, is_finished)
            .for_each(|it| self.holdings.remove_holding(it.holding));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_share(own_demand: u64, other_demands: impl IntoIterator<Item = u64>) -> u64 {
        let (mut credit, now) = (Credit::new(ValidatorIndex(0), 100, 0), MonotonicTime(0));
        for (origin, demand) in (0..).zip([own_demand].into_iter().chain(other_demands)) {
            credit.record_demand(ValidatorIndex(origin), demand, 1, now);
        }
        credit.compute_available_work(999.9, usize::MAX, 0, false, now)
    }

    #[test]
    fn shares_follow_demand_and_never_fall_below_an_equal_share() {
        assert_eq!(compute_share(0, []), 1000);
        assert_eq!(compute_share(85_000, [85_000; 2].into_iter().chain([464; 97])), 284);
        assert_eq!(compute_share(1000, [u32::MAX.into(); 99]), 10);
        assert_eq!(compute_share(0, [u32::MAX.into(); 99]), 10);
    }

    #[test]
    fn saturation_lasts_while_the_origin_holds_its_whole_share() {
        for (work, is_saturated) in [(250, true), (200, false)] {
            let mut credit = Credit::new(ValidatorIndex(0), 4, 0);
            (0..4).for_each(|origin| {
                credit.record_demand(ValidatorIndex(origin), 1 << 20, 1, MonotonicTime(0))
            });
            let (client, kind) = (Default::default(), CreditKind::Common);
            credit.holdings.add_holding(Holding {
                client,
                kind,
                work,
                signer_index: None,
                is_signer_specific: false,
            });
            for commit_index in 0..20 {
                let now = MonotonicTime(0) + Duration::from_millis(100 * commit_index);
                credit.compute_available_work(999.0, usize::from(commit_index < 2), 0, true, now);
            }
            assert_eq!(credit.is_saturated(), is_saturated);
        }
    }
}
