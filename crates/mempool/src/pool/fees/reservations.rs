//! The parts of the payers' balances that pending transactions will use, and the prepaid removals that they claim.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;

use jonquil_types::{Address, Funding, Height};

use crate::PREFETCH_COUNT;
use crate::containers::{SumKey, SumTable};

/// An amount of one payer's balance, or the claim on one removal.
#[derive(Clone, Copy)]
pub struct Reservation {
    key: SumKey,
    /// Equals `key` unless `amount` is also reserved of an allowance.
    allowance_key: SumKey,
    amount: NonZeroU64,
}

impl Reservation {
    fn new(key: SumKey, amount: NonZeroU64) -> Self {
        Self { key, allowance_key: key, amount }
    }

    fn iter_keys(self) -> impl Iterator<Item = SumKey> {
        std::iter::once(self.key).chain((self.allowance_key != self.key).then_some(self.allowance_key))
    }
}

pub struct Reservations {
    fee: u64,
    sums: SumTable,
    /// The reservations of transactions that have left the pool, each with the committed height at that time. A
    /// balance that was read at a lower height lacks their debit, so they still count against it.
    settled: VecDeque<(Height, Reservation)>,
}

impl Reservations {
    pub fn new(fee: u64, seed: u64) -> Self {
        Self { fee, sums: SumTable::new(seed), settled: VecDeque::new() }
    }

    pub fn set_fee(&mut self, fee: u64) {
        self.fee = fee;
    }

    pub fn prefetch_payer(&self, funding: &Funding) {
        self.sums.prefetch_key(self.sums.hash_key((funding.payer, false)));
    }

    /// Returns `None` if the payer cannot pay the fee, and the transaction has no unclaimed removal.
    ///
    /// Post-dated transactions have their own keys, so that they take nothing from those that are valid now.
    pub fn reserve_fee(&mut self, funding: &Funding, is_post_dated: bool) -> Option<Reservation> {
        let key = self.sums.hash_key((funding.payer, is_post_dated));
        let Some(fee) = NonZeroU64::new(self.fee) else {
            self.sums.add_amount(key, 1);
            return Some(Reservation::new(key, NonZeroU64::MIN));
        };
        let available = funding.balance.saturating_sub(self.sum_reserved(funding.payer, key, is_post_dated));
        let find_available = |address, amount: u128| {
            let key = self.sums.hash_key((address, is_post_dated));
            (key, amount.saturating_sub(self.sum_reserved(address, key, is_post_dated)))
        };
        let build_unsponsored = |(key, available): (SumKey, u128)| {
            // An overdraft fails, and costs only its fee.
            let is_overdraft = available.checked_sub(fee.get().into())? < funding.transfer_amount.into();
            Some(Reservation::new(
                key,
                if is_overdraft { fee } else { fee.saturating_add(funding.transfer_amount) },
            ))
        };
        let paid_reservation = match funding.allowance {
            None => build_unsponsored((key, available)),
            Some(allowance) => match find_available(allowance.address, allowance.available_amount.into()) {
                (allowance_key, amount) if amount.min(available) >= fee.get().into() => {
                    Some(Reservation { key, allowance_key, amount: fee })
                }
                _ => build_unsponsored(find_available(allowance.account, allowance.account_balance)),
            },
        };
        let reservation = paid_reservation.or_else(|| {
            let key = self.sums.hash_key((funding.payer, funding.removal?, is_post_dated));
            (self.sums.get_sum(key) == 0).then_some(Reservation::new(key, NonZeroU64::MIN))
        })?;
        reservation.iter_keys().for_each(|key| self.sums.add_amount(key, reservation.amount.get()));
        Some(reservation)
    }

    /// `key` is that of `address` and `is_post_dated`.
    fn sum_reserved(&self, address: Address, key: SumKey, is_post_dated: bool) -> u128 {
        self.sums.get_sum(key)
            + if is_post_dated { self.sums.get_sum(self.sums.hash_key((address, false))) } else { 0 }
    }

    pub fn release_reservation(&mut self, reservation: Reservation) {
        reservation.iter_keys().for_each(|key| self.sums.subtract_amount(key, reservation.amount.get()));
    }

    /// Releases `reservation` once balances are read at `committed_height` or above.
    pub fn settle_reservation(&mut self, reservation: Reservation, committed_height: Height) {
        self.settled.push_back((committed_height, reservation));
    }

    /// Panics unless the sums are those of `pending` and of the settled reservations.
    pub fn assert_sums(&self, pending: impl Iterator<Item = Reservation>) {
        let mut expected = BTreeMap::<SumKey, u128>::new();
        for reservation in pending.chain(self.settled.iter().map(|(_, reservation)| *reservation)) {
            for key in reservation.iter_keys() {
                *expected.entry(key).or_default() += u128::from(reservation.amount.get());
            }
        }
        assert_eq!(self.sums.count_keys(), expected.len(), "count of reserved keys");
        expected.into_iter().for_each(|(key, sum)| assert_eq!(self.sums.get_sum(key), sum, "sum of {key:?}"));
    }

    /// Call it before [`Self::reserve_fee`] with balances that were read at `state_height`.
    pub fn release_settled(&mut self, state_height: Height) {
        while let Some((_, reservation)) = self.settled.pop_front_if(|item| item.0 <= state_height) {
            self.settled.get(PREFETCH_COUNT).inspect(|(_, upcoming)| self.sums.prefetch_key(upcoming.key));
            self.release_reservation(reservation);
        }
    }
}
