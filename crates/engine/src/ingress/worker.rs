//! The ingress as a state machine of its own: events and time in, actions out.

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_mempool::{FeeReport, Mempool};
use jonquil_types::{Counters, Height, MonotonicTime, Now, SigningKey, ValidatorIndex};

use super::builder::BlockBuilder;
use super::{
    Command, Conditions, GossipFilter, Ingress, IngressCommands, IngressContext, IngressStatus, Report,
};
use crate::complaints::Complaints;
use crate::context::Context;
use crate::engine::TICK_INTERVAL;
use crate::{Action, Event, Message, PeerTable, Refusal, TransactionSource};

/// Its actions are `Send`, `VerifyTransactions`, `CheckFees`, `Admitted` and `Forward`. Peers are named by their index
/// in [`Self::get_peer_table`].
pub struct IngressWorker {
    ingress: Ingress,
    builder: BlockBuilder,
    complaints: Complaints,
    context: IngressContext,
    conditions: Conditions,
    /// The last reading of the engine's clock.
    engine_time: Now,
    next_tick_at: MonotonicTime,
    /// The values that the engine has been told.
    is_pool_idle: bool,
    complaint_end_heights: BTreeMap<ValidatorIndex, Height>,
    censored_since: Option<MonotonicTime>,
    /// The counters of the gossip of earlier epochs.
    past_counters: Counters,
}

impl IngressWorker {
    pub(crate) fn new(mempool: Mempool, key: SigningKey, engine_context: &Context) -> Self {
        let context = IngressContext::new(engine_context);
        let height = mempool.get_committed_height();
        Self {
            ingress: Ingress::new(mempool, key, &context),
            builder: BlockBuilder::default(),
            complaints: Complaints::new(&context),
            conditions: Conditions { height, refusal: Some(Refusal::NodeBehind), ..Conditions::default() },
            engine_time: context.now,
            next_tick_at: context.now.monotonic,
            is_pool_idle: false,
            complaint_end_heights: BTreeMap::new(),
            censored_since: None,
            past_counters: Counters::new(),
            context,
        }
    }

    /// Takes `Event::Timeout` and the events for which [`Event::is_for_ingress`] holds, and ignores any other.
    pub fn handle_event(&mut self, event: Event, now: MonotonicTime) {
        if let Event::IngressCommands(commands) = &event {
            self.engine_time = commands.now;
        }
        self.context.now =
            Now { monotonic: now, wall: self.engine_time.wall + (now - self.engine_time.monotonic) };
        self.route_event(event);
        let Self { ingress, builder, context, .. } = self;
        ingress.start_due_jobs(context.view.is_upcoming_proposer, context);
        builder.build_due_block(ingress.get_gossip_progress(), &mut ingress.mempool, context);
        let is_idle = ingress.mempool.get_selectable_count() == 0;
        if std::mem::replace(&mut self.is_pool_idle, is_idle) != is_idle {
            context.send_report(Report::PoolIdle(is_idle));
        }
    }

    fn route_event(&mut self, event: Event) {
        let Self { ingress, context, conditions, .. } = self;
        match event {
            Event::Timeout => {
                let is_tick = self.next_tick_at <= context.now.monotonic;
                if is_tick {
                    self.next_tick_at = context.now.monotonic + TICK_INTERVAL;
                }
                ingress.handle_timeout(is_tick, conditions, context);
            }
            Event::IngressCommands(commands) => self.perform_commands(commands),
            Event::Message { from, message } => {
                if let Message::Gossip(message) = message.into_message()
                    && context.is_validator()
                    && context.get_peer_table().is_validator(from)
                    && !context.is_session_refused(from)
                {
                    ingress.handle_gossip_message(from, message, conditions, context);
                }
            }
            Event::Submit { token, submitter, transactions } => {
                ingress.handle_submission(token, submitter, transactions, conditions, context)
            }
            Event::TransactionsVerified { source: TransactionSource::Submission { job_number }, results } => {
                ingress.handle_verified_submissions(job_number, results, conditions, context)
            }
            Event::TransactionsVerified { source: TransactionSource::Gossip { job_number, .. }, results } => {
                ingress.handle_verified_gossip(job_number, results, context)
            }
            Event::FeesChecked(FeeReport::Submission { transactions, funding }) => {
                ingress.insert_submissions(transactions, Some(funding), conditions, context)
            }
            Event::FeesChecked(FeeReport::Audit(funding)) => {
                ingress.mempool.finish_audit(&funding, context.now.monotonic)
            }
            _ => {}
        }
    }

    fn perform_commands(
        &mut self,
        IngressCommands { commands, view, conditions, proposal_slots, .. }: IngressCommands,
    ) {
        let old_height = self.ingress.mempool.get_committed_height();
        commands.into_iter().for_each(|command| self.perform_command(command));
        let Self { ingress, context, .. } = self;
        let end_heights = self.complaints.list_end_heights();
        if end_heights != self.complaint_end_heights {
            self.complaint_end_heights = end_heights.clone();
            context.send_report(Report::Complaints { epoch: context.get_committee().epoch, end_heights });
        }
        if ingress.mempool.get_committed_height() != old_height {
            context.send_report(Report::CommitsApplied);
        }
        let has_new_refusal = self.conditions.refusal.is_none() && conditions.refusal.is_some();
        (context.view, self.conditions) = (view, conditions);
        ingress.gossip.set_proposal_slots(proposal_slots, context.block_interval, context.now);
        // The queued submissions learn it at once.
        if has_new_refusal {
            ingress.admission.serve_queue(false, &ingress.mempool, &self.conditions, context);
        }
    }

    fn perform_command(&mut self, command: Command) {
        let Self { ingress, complaints, context, .. } = self;
        let mempool = &mut ingress.mempool;
        match command {
            Command::EnterEpoch(settings) => {
                ingress.gossip.add_counters(&mut self.past_counters);
                context.enter_epoch(settings);
                ingress.enter_epoch(context);
                *complaints = Complaints::new(context);
                self.complaint_end_heights.clear();
            }
            Command::AvoidRelays(flags) => ingress.gossip.avoid_relays(&flags),
            Command::SetFee(fee) => mempool.set_fee(fee),
            Command::RecordUndecided(block) => mempool.record_undecided(&block),
            Command::ReviewBlock { block, output, observation, started_at } => {
                let is_censoring = complaints.record_block(&block, &output.receipts, observation, mempool);
                let since = is_censoring.then(|| self.censored_since.unwrap_or(started_at));
                if std::mem::replace(&mut self.censored_since, since) != since {
                    context.send_report(Report::Censorship(since));
                }
            }
            Command::Commit(block) => mempool.apply_commit(&block),
            Command::Restore { nonces, tip } => {
                mempool.restore_nonces(&nonces, tip.get_header().time);
                mempool.commit_block(&tip);
            }
            Command::AddComplaint { proposer, height } => complaints.add_complaint(proposer, height),
            Command::RecordRejectedProposal { proposer, height } => {
                complaints.record_rejected_proposal(proposer, height)
            }
            Command::BuildBlock(request) => self.builder.set_request(request),
            Command::RemoveUnpaid(ids) => mempool.remove_unpaid(&ids, context.now.monotonic),
        }
    }

    pub fn drain_actions(&mut self) -> Vec<Action> {
        self.context.drain_actions()
    }

    /// The driver delivers `Event::Timeout` at this time, also while other events keep arriving.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        let deadlines =
            [self.ingress.get_next_deadline(self.context.now.monotonic), self.builder.get_deadline()];
        deadlines.into_iter().flatten().fold(self.next_tick_at, Ord::min)
    }

    pub fn get_peer_table(&self) -> &Arc<PeerTable> {
        self.context.get_peer_table()
    }

    /// The driver of a detached worker passes the result to the engine regularly, as an `Event::IngressReport`.
    pub fn get_status(&self) -> IngressStatus {
        let (mempool, mut counters) = (&self.ingress.mempool, self.past_counters.clone());
        self.ingress.gossip.add_counters(&mut counters);
        self.context.metrics.add_counters(&mut counters);
        IngressStatus {
            pending_count: mempool.get_transaction_count(),
            selectable_count: mempool.get_selectable_count(),
            unpayable_count: mempool.get_unpayable_count(),
            counters,
        }
    }

    pub(crate) fn set_gossip_filter(&mut self, filter: GossipFilter) {
        self.ingress.gossip_filter = Some(filter);
    }
}
