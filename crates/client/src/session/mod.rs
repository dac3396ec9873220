//! Client sessions, without a clock, randomness or I/O.
//!
//! The chain includes a transaction of a session only if `after <= floor < valid_from`, where `floor` is the
//! `valid_from` of the session's last included transaction. So no resend, failover or proposer can reorder a session.
//!
//! A transaction is *retained* from its signing until the floor passes it or the router *abandons* it. A new transaction
//! names the latest retained one as `after`. One that already names an abandoned transaction is sent behind a *skip*,
//! which has the position of the abandoned one and no payload. No operation of the caller is ever signed again.

mod expiries;
pub(crate) mod gate;
pub(crate) mod registry;
mod submissions;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use jonquil_api::locks::Mutex;
use jonquil_exchange::{CLOCK_SKEW_ALLOWANCE, Operation, Payload};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{
    SessionPosition, Timestamp, Transaction, TransactionError, TransactionId, ValidityWindow,
};

use self::expiries::Expiries;
use self::gate::{Reason, TransactionStatus};
pub(crate) use self::submissions::RefusalDecision;
use crate::signing::{SigningError, encode_payload};
use crate::small_map::SmallMap;

/// A default session without any submission ends after this time. Another process submits its transactions and cannot
/// sign skips, so a lost one would otherwise block all later ones.
const MAX_UNSUBMITTED_AGE: Duration = Duration::from_secs(1);

/// Beyond it, a session forgets the oldest reasons of abandonments.
const MAX_REASON_COUNT: usize = 1024;

/// [`Transaction::sign_in_session`] with the key and the chain of one signer.
pub trait SignFunction:
    Fn(SessionPosition, ValidityWindow, &[u8]) -> Result<Transaction, TransactionError> + Send + Sync + 'static
{
}

impl<F> SignFunction for F where
    F: Fn(SessionPosition, ValidityWindow, &[u8]) -> Result<Transaction, TransactionError>
        + Send
        + Sync
        + 'static
{
}

/// The state of one client session. Its signers and every router that submits its transactions share it by cloning.
#[derive(Clone)]
pub struct Session(Arc<SharedSession>);

struct SharedSession {
    session_id: u64,
    sign_transaction: Box<dyn SignFunction>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The key is `valid_from`.
    retained: SmallMap<Timestamp, Slot>,
    last_valid_from: Timestamp,
    last_expires_at: Timestamp,
    /// The `valid_from` and the ID of the latest transaction with a verified confirmation.
    floor: Option<(Timestamp, TransactionId)>,
    /// The highest `valid_from` that was submitted.
    last_submitted: Timestamp,
    /// The highest `valid_from` that was abandoned.
    last_abandoned: Timestamp,
    /// The number of abandonments, by which a router notices those of another.
    abandonment_count: u64,
    expiries: Expiries,
    /// The highest `valid_from` that a router has sent although another one had the submission.
    last_copied: Timestamp,
    /// The `valid_from` of each abandoned order above the floor that a node may have.
    abandoned_orders: BTreeSet<Timestamp>,
    /// The kind of the reason of each abandonment, by `valid_from`, until the outcome of that transaction takes it.
    abandonment_reasons: BTreeMap<Timestamp, &'static str>,
}

struct Slot {
    expires_at: Timestamp,
    /// `None` until it is submitted.
    transaction: Option<Transaction>,
    /// The routers that have its submission.
    router_count: u32,
    verdict: Verdict,
    is_removal: bool,
    places_order: bool,
}

/// The latest answer of a working node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Unanswered,
    Accepted,
    Refused,
}

/// A position whose transaction is not signed yet. Signing takes too long to hold a lock that routers need.
pub(crate) struct Reservation {
    session: Session,
    after: Option<Timestamp>,
    pub window: ValidityWindow,
    previous_valid_from: Timestamp,
}

impl Slot {
    fn new(expires_at: Timestamp, payload: Option<&Payload>) -> Self {
        let is_order = |item: &Operation| matches!(item, Operation::Place { .. } | Operation::Replace { .. });
        Self {
            expires_at,
            transaction: None,
            router_count: 0,
            verdict: Verdict::Unanswered,
            is_removal: false,
            places_order: payload.is_some_and(|payload| payload.operation.get_items().iter().any(is_order)),
        }
    }

    /// Whether its transaction is submitted, and can leave an order open.
    fn has_order(&self) -> bool {
        self.transaction.is_some() && self.places_order
    }
}

impl State {
    fn get_floor(&self) -> Timestamp {
        self.floor.map_or(Timestamp(0), |(valid_from, _)| valid_from)
    }

    fn is_abandoned(&self, valid_from: Timestamp) -> bool {
        self.get_floor() < valid_from
            && valid_from <= self.last_abandoned
            && self.retained.get(&valid_from).is_none()
    }

    fn has_submitted_successor(&self, valid_from: Timestamp) -> bool {
        let mut successors = self.retained.range((Excluded(valid_from), Unbounded));
        successors.any(|(_, slot)| slot.transaction.is_some())
    }

    fn insert_slot(&mut self, valid_from: Timestamp, slot: Slot) {
        self.expiries.min_expires_at = self.expiries.min_expires_at.min(slot.expires_at);
        self.abandonment_reasons.remove(&valid_from);
        self.retained.insert(valid_from, slot);
    }

    /// Returns the `after` for `valid_from`. A window that has ended by then precedes it without being named.
    fn find_predecessor(&self, valid_from: Timestamp) -> Option<Timestamp> {
        let mut earlier = self.retained.range(valid_from - MAX_VALIDITY_WINDOW..valid_from);
        earlier.rfind(|(_, slot)| slot.expires_at > valid_from).map(|(time, _)| *time)
    }

    fn append_slot(&mut self, window: ValidityWindow, payload: Option<&Payload>) {
        self.insert_slot(window.valid_from, Slot::new(window.expires_at, payload));
        self.last_valid_from = self.last_valid_from.max(window.valid_from);
        self.last_expires_at = self.last_expires_at.max(window.expires_at);
    }

    /// Every abandonment comes from here. Returns false if the slot stays retained, because `reason` does not apply to it.
    fn abandon_slot(&mut self, valid_from: Timestamp, reason: Reason) -> bool {
        let Some(slot) = self.retained.get(&valid_from) else { return true };
        let status = TransactionStatus {
            is_removal: slot.is_removal,
            is_submitted: slot.transaction.is_some(),
            is_accepted: slot.verdict == Verdict::Accepted,
            has_submitted_successor: self.has_submitted_successor(valid_from),
            expires_at: slot.expires_at,
        };
        if !reason.applies_to(status) {
            return false;
        }
        tracing::debug!(valid_from = valid_from.0, ?reason, "a session abandons a transaction");
        let slot = self.retained.remove(&valid_from).expect("the slot is retained");
        self.abandonment_count += 1;
        self.abandonment_reasons.insert(valid_from, reason.get_kind());
        if self.abandonment_reasons.len() > MAX_REASON_COUNT {
            self.abandonment_reasons.pop_first();
        }
        self.last_abandoned = self.last_abandoned.max(valid_from);
        if slot.router_count > 0 && slot.has_order() {
            self.abandoned_orders.insert(valid_from);
        }
        true
    }

    fn forget_abandoned_orders(&mut self, last_valid_from: Timestamp) {
        self.abandoned_orders.extract_if(..=last_valid_from, |_| true).for_each(drop);
    }
}

impl Reservation {
    pub fn sign_payload(&self, payload: &[u8]) -> Result<Transaction, SigningError> {
        Ok(self.session.sign_at_position(self.after, self.window, payload)?)
    }

    /// Call it if the signing has failed.
    pub fn release_position(&self) {
        let mut state = self.session.0.state.lock();
        state.abandon_slot(self.window.valid_from, Reason::Unsubmitted);
        if state.last_valid_from == self.window.valid_from {
            state.last_valid_from = self.previous_valid_from;
        }
    }
}

impl Session {
    /// `session_id` must be random: a transaction invalidates the pending ones of every other user of its ID and key.
    pub fn new(session_id: u64, sign_transaction: impl SignFunction) -> Self {
        Self(Arc::new(SharedSession {
            session_id,
            sign_transaction: Box::new(sign_transaction),
            state: Mutex::default(),
        }))
    }

    pub fn get_session_id(&self) -> u64 {
        self.0.session_id
    }

    /// Whether a default session may sign at `valid_from`, which follows the clock. If not, a new one replaces it.
    pub fn can_continue(&self, valid_from: Timestamp) -> bool {
        let state = self.0.state.lock();
        let mut unsubmitted = state.retained.range((Excluded(state.last_submitted), Unbounded));
        // Two sessions have no order, so one that this process submits continues until an unsubmitted window has ended.
        let end = unsubmitted.next().map(|(time, slot)| match state.last_submitted {
            Timestamp(0) => *time + MAX_UNSUBMITTED_AGE,
            _ => slot.expires_at,
        });
        // It also continues while a submitted transaction with a longer window can execute.
        let has_open_window =
            || state.retained.values().any(|slot| slot.transaction.is_some() && valid_from < slot.expires_at);
        valid_from > state.last_valid_from && end.is_none_or(|end| valid_from < end || has_open_window())
    }

    /// Signs `payload` as the next transaction. `window.valid_from` must exceed that of the previous one.
    pub fn sign_payload(
        &self,
        payload: &Payload,
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        let bytes = encode_payload(payload)?;
        let reservation = self.reserve_position(payload, || Ok(window))?;
        reservation.sign_payload(&bytes).inspect_err(|_| reservation.release_position())
    }

    /// `select_window` runs under the lock, so that concurrent calls get their windows and
    /// their positions in the same order.
    pub(crate) fn reserve_position(
        &self,
        payload: &Payload,
        select_window: impl FnOnce() -> Result<ValidityWindow, SigningError>,
    ) -> Result<Reservation, SigningError> {
        let mut state = self.0.state.lock();
        let previous_valid_from = state.last_valid_from;
        let window @ ValidityWindow { valid_from, .. } = select_window()?;
        if valid_from <= previous_valid_from {
            return Err(SigningError::WindowOutOfOrder { valid_from, previous_valid_from });
        }
        state.append_slot(window, Some(payload));
        let after = state.find_predecessor(valid_from);
        Ok(Reservation { session: self.clone(), after, window, previous_valid_from })
    }

    fn sign_at_position(
        &self,
        after: Option<Timestamp>,
        window: ValidityWindow,
        payload: &[u8],
    ) -> Result<Transaction, TransactionError> {
        (self.0.sign_transaction)(SessionPosition { session_id: self.0.session_id, after }, window, payload)
    }

    /// Whether a new session would behave as this one does: no transaction of it can still execute or need a skip.
    fn is_finished(&self, now: Timestamp) -> bool {
        let state = self.0.state.lock();
        let is_confirmed =
            state.get_floor() >= state.last_valid_from && state.last_abandoned + MAX_VALIDITY_WINDOW <= now;
        is_confirmed || state.last_expires_at + CLOCK_SKEW_ALLOWANCE <= now
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Session({})", self.0.session_id)
    }
}
