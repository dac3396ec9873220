//! A program with one account that pays invoices and trades. It restarts, presigns, post-dates and has its clock
//! changed. Its balance stays near zero, so that transactions become unpaid in mid-session.

use std::time::Duration;

use jonquil_client::{ClientError, ErrorKind};
use jonquil_exchange::{AccountQuery, Exchange, Operation, OrderId, Payload, Query, Side, TimeInForce};
use jonquil_state::Application as _;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Address, Genesis, MonotonicTime, Timestamp, Transaction, ValidityWindow};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::Context;
use super::endpoint::Endpoint;
use super::history::Outcome;
use super::orders::list_open_order_ids;
use super::process::{Process, ProcessConfig};
use crate::simulator::Defect;
use crate::simulator::scheduler::choose_item;
use crate::simulator::violation::{Checked, require};

/// The accounts of the other clients have the seed 0.
const KEY_SEED: u64 = 1;
const LIFETIMES_MS: [u64; 4] = [600, 2000, 8000, 8000];
/// The last three exceed the 5 s by which a window starts early.
const CLOCK_OFFSETS_MS: [i64; 9] = [0, 0, 0, 0, -1500, 3000, 7000, -7000, 600_000];
const DEADLINE_DELAYS_MS: [Option<u64>; 4] = [None, Some(300), Some(1500), Some(4000)];
/// No other client sells at this price, so only a cancel or a deadline removes an order.
const ORDER_PRICE: u64 = 1;
const FINAL_LIFETIME: Duration = Duration::from_secs(25);
/// Only a Byzantine or an unavailable node may refuse a prepaid final cancel. None may make it expire.
const MAX_FINAL_ATTEMPTS: u32 = 3;
/// A full pool needs this long to drop the blocked transactions of the previous attempt.
const FINAL_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Application {
    pub process: Process,
    address: Address,
    /// The last number of an invoice or an order.
    last_number: u64,
    open_order_ids: Vec<OrderId>,
    /// The IDs of cancelled orders, for reuse.
    free_order_ids: Vec<OrderId>,
    /// The latest deadline that was signed.
    max_deadline: Timestamp,
    /// To be submitted later, each with whether it was submitted before.
    stored: Vec<(Transaction, bool)>,
    next_funding_at: MonotonicTime,
    final_cancel: FinalCancel,
    final_attempt_count: u32,
    next_attempt_at: MonotonicTime,
}

/// The progress check: a cancel behind a payment that cannot pay its fee, and one that is never submitted.
#[derive(Debug, PartialEq, Eq)]
enum FinalCancel {
    NotSubmitted,
    Submitted { order_id: OrderId, cancel: Transaction },
    Confirmed,
}

fn build_order(order_id: OrderId, quantity: u64) -> Payload {
    Operation::Place {
        market: 0,
        order_id,
        side: Side::Buy,
        price: ORDER_PRICE,
        quantity,
        time_in_force: TimeInForce::Gtc,
    }
    .into()
}

fn build_cancel(order_id: OrderId) -> Payload {
    Operation::Cancel { market: 0, order_id }.into()
}

/// Whether `error` reports a stall, a lack of capacity or no answer, and so does not judge the transaction.
fn is_unavailability(error: &ClientError) -> bool {
    let kinds =
        [ErrorKind::ChainStalled, ErrorKind::NodeBehind, ErrorKind::RateLimited, ErrorKind::MempoolFull];
    error.get_rpc_error().is_none_or(|error| kinds.contains(&error.kind))
}

fn decode_payload(transaction: &Transaction) -> Option<Payload> {
    Payload::from_bytes(transaction.get_payload()).ok()
}

impl Application {
    /// Application 0 uses only the follower, 1 only the validators, and 2 one route of each kind.
    pub fn new(
        index: usize,
        genesis: &Genesis,
        node_count: usize,
        defect: Option<Defect>,
        rng: &mut ChaCha8Rng,
    ) -> Self {
        let (key, mut validators) =
            (derive_account_key(KEY_SEED, index as u64), Vec::from_iter(0..node_count));
        validators.shuffle(rng);
        let route_orders = match index {
            0 => vec![vec![node_count]],
            1 => vec![validators],
            _ => vec![[&[node_count], &validators[..]].concat(), validators],
        };
        let (genesis, chain_id) = (genesis.clone(), genesis.compute_chain_id());
        Self {
            address: key.get_public_key(),
            process: Process::new(ProcessConfig {
                key,
                genesis,
                chain_id,
                endpoint_count: node_count + 1,
                route_orders,
                defect,
            }),
            last_number: 0,
            open_order_ids: Vec::new(),
            free_order_ids: Vec::new(),
            max_deadline: Timestamp(0),
            stored: Vec::new(),
            next_funding_at: MonotonicTime(0),
            final_cancel: FinalCancel::NotSubmitted,
            final_attempt_count: 0,
            next_attempt_at: MonotonicTime(0),
        }
    }

    /// Returns `None` once the application has passed the progress check.
    pub fn describe_open_work(&self) -> Option<String> {
        let (unresolved, cancel) = (Vec::from_iter(self.process.iter_unresolved()), &self.final_cancel);
        (!unresolved.is_empty() || *cancel != FinalCancel::Confirmed)
            .then(|| format!("{unresolved:?} are unresolved, and the final cancel is {cancel:?}"))
    }

    /// Returns the free balance and the fee.
    fn read_funds(&self, context: &Context<'_>) -> (u64, u64) {
        let state = context.checker.get_state();
        let account = AccountQuery { address: self.address }
            .read_state(state)
            .expect("the reference state is well-formed");
        (account.balances.first().map_or(0, |balance| balance.free as u64), Exchange::get_fee(state))
    }

    fn is_funded(&self, context: &Context<'_>) -> bool {
        let (balance, fee) = self.read_funds(context);
        balance > 4 * fee
    }

    /// Returns a transfer to this account, which another must sign.
    pub fn draw_funding(&mut self, context: &mut Context<'_>) -> Option<Operation> {
        if context.now < self.next_funding_at || self.final_cancel != FinalCancel::NotSubmitted {
            return None;
        }
        self.next_funding_at = context.now + Duration::from_millis(context.rng.random_range(200..1200));
        let amount = (self.read_funds(context).1 + 1) * context.rng.random_range(2..20);
        (!self.is_funded(context)).then_some(Operation::Transfer { to: self.address, asset: 0, amount })
    }

    pub fn run_step(
        &mut self,
        endpoints: &[Option<Endpoint>],
        has_recovered: bool,
        context: &mut Context<'_>,
    ) -> Checked {
        if context.draw_event(Duration::from_secs(2)) {
            self.process.clock_offset_ms = choose_item(context.rng, &CLOCK_OFFSETS_MS);
        } else if !context.has_faults {
            self.process.clock_offset_ms = 0;
        }
        self.process.read_clocks(context);
        for (transaction, outcome) in self.process.run_step(endpoints, context)? {
            self.handle_outcome(transaction, outcome, context)?;
        }
        if context.draw_event(Duration::from_secs(6)) {
            context.write_trace(format_args!("the application of {} restarts", self.address));
            self.process.restart_process(context);
        }
        if let Some((transaction, is_repeated)) =
            self.stored.pop_if(|_| context.draw_event(Duration::from_millis(700)))
        {
            self.process.submit_transaction(transaction, is_repeated, context);
        }
        if self.draw_signing(context, Duration::from_secs(3)) {
            let (payment, lifetime) = (self.build_payment(), draw_lifetime(context));
            let transaction = self.process.sign_payload(&payment, lifetime, context);
            self.process.record_signing(&transaction, false, context)?;
            self.stored.push((transaction, false));
        }
        if self.draw_signing(context, Duration::from_secs(2)) {
            self.store_delayed_operation(context)?;
        }
        if self.draw_signing(context, Duration::from_secs(6)) {
            self.submit_schedule(context);
        }
        if self.draw_signing(context, Duration::from_secs(12)) {
            self.submit_late_successor(context);
        }
        if self.draw_signing(context, Duration::from_millis(400)) {
            (0..context.rng.random_range(1..=4)).try_for_each(|_| self.submit_operation(context))?;
        }
        if has_recovered
            && self.next_attempt_at <= context.now
            && self.max_deadline < context.checker.get_block_time()
            && self.final_cancel == FinalCancel::NotSubmitted
            && self.process.iter_unresolved().next().is_none()
            && self.is_funded(context)
            && self.process.verify_clock(context)
        {
            self.submit_final_cancel(context)?;
        }
        Ok(())
    }

    /// Returns true about once per `mean_interval`, unless the clock is unverified.
    fn draw_signing(&mut self, context: &mut Context<'_>, mean_interval: Duration) -> bool {
        context.draw_event(mean_interval) && self.process.verify_clock(context)
    }

    fn handle_outcome(
        &mut self,
        transaction: Transaction,
        outcome: Outcome,
        context: &mut Context<'_>,
    ) -> Checked {
        let error = self.process.refusal_errors.remove(&transaction.get_id());
        if let FinalCancel::Submitted { order_id, cancel } = &self.final_cancel
            && *cancel == transaction
        {
            let is_confirmed = matches!(outcome, Outcome::Confirmed(_));
            // Only the order prepays the cancel. A transaction of another session may have spent its funds.
            let is_prepaid =
                list_open_order_ids(context.checker.get_state(), self.address).contains(order_id);
            let is_excused = !is_prepaid
                || error.as_ref().is_some_and(|error| {
                    is_unavailability(error) || context.history.has_byzantine_receiver(transaction.get_id())
                });
            let may_retry = is_excused && self.final_attempt_count < MAX_FINAL_ATTEMPTS;
            require!(
                is_confirmed || may_retry,
                SessionBlocked,
                "the final cancel {transaction:?} is {outcome:?}: {error:?}"
            );
            let (balance, fee) = self.read_funds(context);
            context.count_effect(match outcome {
                Outcome::Confirmed(_) => "final cancels",
                Outcome::Refused if !is_prepaid && balance < fee => "unpayable final cancels",
                _ => "refused final cancels",
            });
            self.next_attempt_at = context.now + FINAL_RETRY_DELAY;
            self.final_cancel = if is_confirmed { FinalCancel::Confirmed } else { FinalCancel::NotSubmitted };
        } else if outcome == Outcome::Refused && context.rng.random_ratio(1, 4) {
            self.stored.push((transaction, true));
        } else if outcome == Outcome::Expired
            && context.has_faults
            && self.process.verify_clock(context)
            && let Some(payment @ Payload { operation: Operation::Transfer { .. }, .. }) =
                decode_payload(&transaction)
        {
            self.submit_payload(&payment, draw_lifetime(context), context)?;
        }
        Ok(())
    }

    /// The memo is the number of the invoice.
    fn build_payment(&mut self) -> Payload {
        self.last_number += 1;
        let transfer = Operation::Transfer { to: self.address, asset: 0, amount: 1 };
        Payload { memo: self.last_number.to_le_bytes().to_vec(), ..transfer.into() }
    }

    fn create_order_id(&mut self) -> OrderId {
        self.last_number += 1;
        self.last_number
    }

    fn submit_payload(
        &mut self,
        payload: &Payload,
        lifetime: Duration,
        context: &mut Context<'_>,
    ) -> Checked<Transaction> {
        let transaction = self.process.sign_payload(payload, lifetime, context);
        self.process.record_signing(&transaction, true, context)?;
        context.history.require_retention(&transaction);
        self.process.submit_transaction(transaction.clone(), false, context);
        Ok(transaction)
    }

    fn draw_quantity(&self, context: &mut Context<'_>) -> u64 {
        let (balance, fee) = self.read_funds(context);
        choose_item(context.rng, &[fee + 1, 2 * fee + 1, balance.saturating_sub(fee).max(1)])
    }

    fn draw_schedule_cancel(&mut self, context: &mut Context<'_>) -> Payload {
        let delay = choose_item(context.rng, &DEADLINE_DELAYS_MS).map(Duration::from_millis);
        let deadline = delay.map(|delay| self.process.library.wall + delay);
        self.max_deadline = self.max_deadline.max(deadline.unwrap_or_default());
        Operation::ScheduleCancel { deadline }.into()
    }

    fn submit_operation(&mut self, context: &mut Context<'_>) -> Checked {
        let quantity = self.draw_quantity(context);
        self.open_order_ids.shuffle(context.rng);
        let payload = match (context.rng.random_range(0..10), self.open_order_ids.last().copied()) {
            (0..2, Some(order_id)) => Operation::build_replacement(0, order_id, ORDER_PRICE, quantity).into(),
            (2..4, Some(order_id)) => {
                self.free_order_ids.extend(self.open_order_ids.pop());
                build_cancel(order_id)
            }
            // The first place may have failed, or a deadline may have ended it.
            (4, Some(order_id)) => build_order(order_id, quantity),
            (..7, _) => {
                let free_id = self.free_order_ids.pop_if(|_| context.rng.random());
                let order_id = free_id.unwrap_or_else(|| self.create_order_id());
                self.open_order_ids.push(order_id);
                build_order(order_id, quantity)
            }
            (7, _) => self.draw_schedule_cancel(context),
            _ => self.build_payment(),
        };
        self.submit_payload(&payload, draw_lifetime(context), context).map(drop)
    }

    /// Signs a replacement or a schedule-cancel in a session of its own, which later operations can overtake.
    fn store_delayed_operation(&mut self, context: &mut Context<'_>) -> Checked {
        let payload = match self.open_order_ids.last().filter(|_| context.rng.random_ratio(2, 3)) {
            Some(&order_id) => {
                Operation::build_replacement(0, order_id, ORDER_PRICE, self.draw_quantity(context)).into()
            }
            None => self.draw_schedule_cancel(context),
        };
        let window = self.process.reserve_window(draw_lifetime(context), context);
        let transaction = self.process.open_session(context).sign_payload(&payload, window);
        let transaction = transaction.expect("the session is new");
        self.process.record_signing(&transaction, false, context)?;
        self.stored.push((transaction, false));
        Ok(())
    }

    /// Submits post-dated payments in a session of their own.
    fn submit_schedule(&mut self, context: &mut Context<'_>) {
        let (session, mut valid_from) = (self.process.open_session(context), self.process.library.wall);
        for _ in 0..context.rng.random_range(2..=4) {
            valid_from = valid_from + Duration::from_millis(context.rng.random_range(1..1500));
            let window = ValidityWindow { valid_from, expires_at: valid_from + draw_lifetime(context) };
            let transaction =
                session.sign_payload(&self.build_payment(), window).expect("the windows ascend");
            context.count_effect("post-dated payments");
            context.history.require_retention(&transaction);
            self.process.submit_transaction(transaction, false, context);
        }
    }

    /// Submits a payment with the longest window, and a successor that becomes valid as the record of their session ends.
    fn submit_late_successor(&mut self, context: &mut Context<'_>) {
        let (session, record_end) =
            (self.process.open_session(context), self.process.library.wall + Duration::from_secs(1));
        let first = ValidityWindow { valid_from: record_end - MAX_VALIDITY_WINDOW, expires_at: record_end };
        let second = ValidityWindow {
            valid_from: record_end - Duration::from_micros(1),
            expires_at: record_end + Duration::from_secs(2),
        };
        for window in [first, second] {
            let transaction =
                session.sign_payload(&self.build_payment(), window).expect("the windows ascend");
            self.process.submit_transaction(transaction, false, context);
        }
    }

    fn submit_final_cancel(&mut self, context: &mut Context<'_>) -> Checked {
        let ((balance, fee), order_id) = (self.read_funds(context), self.create_order_id());
        let (unpaid, unsubmitted) = (self.build_payment(), self.build_payment());
        self.submit_payload(&build_order(order_id, balance - fee), FINAL_LIFETIME, context)?;
        self.submit_payload(&unpaid, FINAL_LIFETIME, context)?;
        self.process.sign_payload(&unsubmitted, FINAL_LIFETIME, context);
        let cancel = self.submit_payload(&build_cancel(order_id), FINAL_LIFETIME, context)?;
        self.final_cancel = FinalCancel::Submitted { order_id, cancel };
        self.final_attempt_count += 1;
        Ok(())
    }
}

fn draw_lifetime(context: &mut Context<'_>) -> Duration {
    Duration::from_millis(choose_item(context.rng, &LIFETIMES_MS))
}
