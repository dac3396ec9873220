//! The parts of the payers' balances that pending transactions will use, and the prepaid removals that they claim.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use jonquil_types::{Funding, Height};

use crate::pool::containers::{SumKey, SumTable};

/// An amount of one payer's balance, or the claim on one removal.
#[derive(Clone, Copy)]
pub struct Reservation {
    key: SumKey,
    amount: NonZeroU64,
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

    /// Returns `None` if the payer cannot pay the fee, and the transaction has no unclaimed removal.
    ///
    /// Post-dated transactions have their own keys, so that they take nothing from those that are valid now.
    pub fn reserve_fee(&mut self, funding: &Funding, is_post_dated: bool) -> Option<Reservation> {
        let key = self.sums.hash_key((funding.payer, is_post_dated));
        let Some(fee) = NonZeroU64::new(self.fee) else {
            self.sums.add_amount(key, 1);
            return Some(Reservation { key, amount: NonZeroU64::MIN });
        };
        let mut reserved = self.sums.get_sum(key);
        if is_post_dated {
            reserved += self.sums.get_sum(self.sums.hash_key((funding.payer, false)));
        }
        let reservation = match funding.balance.checked_sub(reserved + u128::from(fee.get())) {
            // An overdraft fails, and costs only its fee.
            Some(rest) if rest < funding.transfer_amount.into() => Reservation { key, amount: fee },
            Some(_) => Reservation { key, amount: fee.saturating_add(funding.transfer_amount) },
            None => {
                let key = self.sums.hash_key((funding.payer, funding.removal?, is_post_dated));
                (self.sums.get_sum(key) == 0).then_some(Reservation { key, amount: NonZeroU64::MIN })?
            }
        };
        self.sums.add_amount(reservation.key, reservation.amount.get());
        Some(reservation)
    }

    pub fn release_reservation(&mut self, reservation: Reservation) {
        self.sums.subtract_amount(reservation.key, reservation.amount.get());
    }

    /// Releases `reservation` once balances are read at `committed_height` or above.
    pub fn settle_reservation(&mut self, reservation: Reservation, committed_height: Height) {
        self.settled.push_back((committed_height, reservation));
    }

    /// Call it before [`Self::reserve_fee`] with balances that were read at `state_height`.
    pub fn release_settled(&mut self, state_height: Height) {
        while let Some((_, reservation)) = self.settled.pop_front_if(|item| item.0 <= state_height) {
            self.release_reservation(reservation);
        }
    }
}
