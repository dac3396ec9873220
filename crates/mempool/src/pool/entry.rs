//! One pending transaction. It has a copy of each field that selection and removal read, because another thread has
//! allocated the transaction, and entries are adjacent in order of arrival.

use jonquil_types::{
    Height, MonotonicTime, NonceKey, Priority, SessionStatus, Timestamp, ValidatorIndex, ValidityWindow,
    VerifiedTransaction,
};

use super::fees::Reservation;
use super::queues::QueueLinks;
use super::sessions::Availability;

/// Orders the transactions of one signer: by `valid_from`, and then by arrival.
pub type SortKey = (Timestamp, u64);

/// A keyed hash of a signer. Signers that share one only share their turns and their order.
pub type SignerHash = u64;

/// The structure through which selection reaches an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Location {
    /// This position of the `DeferredList`.
    Deferred(u32),
    /// The queue of its signer.
    Queue,
    /// The `PostDatedSet`, which the entry leaves only with the pool.
    PostDated,
    /// No structure, because the fee of the entry is in doubt, or it is being moved. It still serves reconstruction.
    Suspended,
    /// No structure, not even the expiry index, because an undecided block has the entry's nonce or position.
    Included,
    /// Only the expiry index, because its successor finds the entry by position. A skip has no other location, and a
    /// removal of a client session has this one instead of `Suspended`.
    Dependent {
        /// Whether it counts toward the capacity for post-dated transactions.
        is_post_dated: bool,
    },
}

/// Whether this validator's own gossip has the entry before its signer's later transactions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Acceptance {
    /// Only another origin has admitted it.
    Gossip,
    /// A client has resent it to this validator, which publishes a copy before the signer's next transaction.
    Resend,
    Local,
}

pub struct Entry {
    pub transaction: VerifiedTransaction,
    /// As in [`get_id_head`](crate::replay::get_id_head).
    pub id_head: u64,
    pub signer_hash: SignerHash,
    pub nonce_key: NonceKey,
    pub is_in_session: bool,
    pub valid_from: Timestamp,
    pub expires_at: Timestamp,
    /// Microseconds from `after` to `valid_from`. It is 0 once the committed floor is known to have reached `after`.
    pub after_offset: u32,
    /// Microseconds from `valid_from` to the end of its `GAP_TIMEOUT`, or 0 before that has begun.
    pub gap_deadline_offset: u32,
    /// The previous entry has left uncommitted after that end, so no pending entry counts as a predecessor any more.
    pub is_gap_overdue: bool,
    pub priority: Priority,
    pub cost: u32,
    pub origin: ValidatorIndex,
    pub acceptance: Acceptance,
    pub arrived_at: MonotonicTime,
    /// Position in the order of arrival.
    pub arrival_index: u64,
    /// As in [`Availability`].
    pub blocked_height: Height,
    /// How often a client's resend has made this validator gossip the entry again.
    pub republication_count: u8,
    pub location: Location,
    /// Set once the funding of the transaction has been read and found sufficient.
    pub reservation: Option<Reservation>,
    pub links: QueueLinks,
}

impl Location {
    /// Whether the round robin of a selection reaches the entry.
    pub fn is_selectable(self) -> bool {
        matches!(self, Self::Deferred(_) | Self::Queue)
    }

    pub fn is_dependent(self) -> bool {
        matches!(self, Self::Dependent { .. })
    }

    /// Whether the entry is a skip, or has failed a check of its fee.
    pub fn is_unpaid(self) -> bool {
        matches!(self, Self::Suspended | Self::Dependent { .. })
    }

    /// Whether the entry counts toward the capacity for post-dated transactions.
    pub fn is_post_dated(self) -> bool {
        matches!(self, Self::PostDated | Self::Dependent { is_post_dated: true })
    }
}

impl Entry {
    pub fn get_work(&self) -> u64 {
        crate::payload_rules::compute_base_work(&self.transaction) + u64::from(self.cost)
    }

    pub fn get_availability(&self) -> Availability {
        let Self { origin, arrived_at, blocked_height, location, .. } = *self;
        Availability { origin, arrived_at, blocked_height, is_dependent: location.is_dependent() }
    }

    pub fn get_sort_key(&self) -> SortKey {
        (self.valid_from, self.arrival_index)
    }

    pub fn get_window(&self) -> ValidityWindow {
        ValidityWindow { valid_from: self.valid_from, expires_at: self.expires_at }
    }

    /// Applies the session rule. `floor` is `None`, or at least the committed floor.
    pub fn compare_with_floor(&self, floor: Option<Timestamp>) -> SessionStatus {
        SessionStatus::from_floor(floor, self.valid_from, self.after_offset)
    }
}
