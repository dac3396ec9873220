//! The engine's side of its ingress: sends the commands, and takes the reports. Until a driver detaches the ingress,
//! the engine also runs it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jonquil_gossip::ProposalSlot;
use jonquil_types::{Height, MonotonicTime, ValidatorIndex};

use super::{Engine, TICK_INTERVAL};
use crate::ingress::{ChainView, Report};
use crate::{Action, Event, IngressCommands, IngressStatus, IngressWorker, Refusal};

/// The least time from a proposal to its child, besides the delay between their proposers: a fee check and an fsync.
const MIN_HANDOVER_TIME: Duration = Duration::from_millis(8);

/// A batch leaves this much earlier than the median delay requires, for jitter and for its encoding and decoding.
const BATCH_MARGIN: Duration = Duration::from_millis(5);

/// What the ingress has last reported.
#[derive(Default)]
pub(crate) struct ReportedState {
    pub(crate) is_pool_idle: bool,
    pub(crate) complaint_end_heights: BTreeMap<ValidatorIndex, Height>,
    pub(crate) censored_since: Option<MonotonicTime>,
    status: IngressStatus,
}

pub(super) struct IngressLink {
    /// It is `None` once it is detached.
    pub(super) worker: Option<Box<IngressWorker>>,
    /// The events for `worker`, each with the end of its `EngineConfig::ingress_delay`.
    queue: VecDeque<(MonotonicTime, Event)>,
    /// The view, `Conditions::refusal` and `Conditions::is_far_behind` of the last commands.
    sent_state: Option<(ChainView, Option<Refusal>, bool)>,
    sent_at: MonotonicTime,
}

impl ReportedState {
    pub(crate) fn has_complaint(&self, validator: ValidatorIndex, height: Height) -> bool {
        self.complaint_end_heights.get(&validator).is_some_and(|end_height| height < *end_height)
    }
}

impl IngressLink {
    pub(super) fn new(worker: IngressWorker) -> Self {
        Self {
            worker: Some(Box::new(worker)),
            queue: VecDeque::new(),
            sent_state: None,
            sent_at: MonotonicTime(0),
        }
    }

    pub(super) fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let deadline = self.worker.as_ref()?.get_next_deadline();
        Some(self.queue.front().map_or(deadline, |(due_at, _)| deadline.min(*due_at)))
    }
}

impl Engine {
    /// Returns the ingress, for a driver that runs it on another thread. Call it before the first event.
    pub fn detach_ingress(&mut self) -> Option<IngressWorker> {
        let mut worker = *self.ingress.worker.take()?;
        self.ingress
            .queue
            .drain(..)
            .for_each(|(_, event)| worker.handle_event(event, self.context.now.monotonic));
        Some(worker)
    }

    pub(super) fn queue_ingress_event(&mut self, event: Event) {
        if self.ingress.worker.is_some() {
            let due_at = self.context.now.monotonic + self.context.config.ingress_delay;
            self.ingress.queue.push_back((due_at, event));
        } else {
            self.context.actions.insert(0, Action::Forward(Box::new(event)));
        }
    }

    /// Runs after each event of the engine. The window and the slots change gradually, so they alone wake the ingress
    /// only about once per tick.
    pub(super) fn send_commands(&mut self) {
        let (view, now) = (self.context.build_view(self.is_upcoming_proposer), self.context.now);
        let conditions = self.build_admission_conditions();
        let state = (view, conditions.refusal, conditions.is_far_behind);
        if self.context.commands.is_empty()
            && self.ingress.sent_state.as_ref() == Some(&state)
            && now.monotonic - self.ingress.sent_at < TICK_INTERVAL / 2
        {
            return;
        }
        let (commands, view) = (std::mem::take(&mut self.context.commands), state.0.clone());
        (self.ingress.sent_state, self.ingress.sent_at) = (Some(state), now.monotonic);
        let proposal_slots = self.list_proposal_slots();
        self.queue_ingress_event(Event::IngressCommands(IngressCommands {
            now,
            commands,
            view,
            conditions,
            proposal_slots,
        }));
    }

    /// Returns when a gossip batch must leave for each of the next proposals. A proposer that cannot have its parent
    /// by its slot gets a later batch.
    fn list_proposal_slots(&self) -> Vec<ProposalSlot> {
        let (chain, context) = (self.pipeline.get_chain(), &self.context);
        let (delays, mut parent) = (&context.link_delays, context.get_newest_proposal());
        let slots = chain.iter_first_proposers().filter_map(|(height, proposer)| {
            let (index, mut time) = context.find_slot(height)?;
            let (_, parent_proposer, parent_time) = parent.filter(|it| it.0 < height)?;
            time =
                time.max(parent_time + delays.estimate_delay(parent_proposer, proposer) + MIN_HANDOVER_TIME);
            parent = Some((height, proposer, time));
            let lead_time =
                delays.get_round_trip(proposer) / 2 + context.config.mempool.min_age + BATCH_MARGIN;
            Some(ProposalSlot { index, proposer, send_deadline: time - lead_time })
        });
        slots.collect()
    }

    /// Passes the due events to an ingress that is not detached, and its reports to the engine.
    pub(super) fn run_ingress(&mut self, mut is_timeout: bool) {
        let now = self.context.now.monotonic;
        while let Some(worker) = self.ingress.worker.as_mut().filter(|_| !self.context.is_halted()) {
            match self.ingress.queue.pop_front_if(|(due_at, _)| *due_at <= now) {
                Some((_, event)) => worker.handle_event(event, now),
                None if std::mem::take(&mut is_timeout) && worker.get_next_deadline() <= now => {
                    worker.handle_event(Event::Timeout, now)
                }
                None => return,
            }
            let table = worker.get_peer_table().clone();
            for action in worker.drain_actions() {
                match action {
                    Action::Forward(event) => self.handle_own_event(*event),
                    // The ingress may still be in the previous epoch.
                    Action::Send { to, message }
                        if table.get_committee().epoch != self.context.get_committee().epoch =>
                    {
                        let to = to
                            .into_iter()
                            .filter_map(|peer| self.get_peer_table().convert_index(&table, peer));
                        self.context.send_message(to.collect(), message);
                    }
                    action => self.context.push_action(action),
                }
            }
        }
    }

    pub(super) fn handle_report(&mut self, report: Report) {
        let context = &mut self.context;
        match report {
            Report::CommitsApplied => self.pipeline.resume_validation(context),
            Report::PoolIdle(is_idle) => context.reported.is_pool_idle = is_idle,
            Report::BlockBuilt(block) => self.consensus.finish_draft(block),
            Report::Complaints { epoch, end_heights } => {
                if epoch == context.get_committee().epoch {
                    context.reported.complaint_end_heights = end_heights;
                }
            }
            Report::Censorship(since) => context.reported.censored_since = since,
            Report::Misbehavior { origin, misbehavior } => {
                if let Some(peer) = context.get_peer_table().find_index(origin) {
                    context.quarantine_peer(peer, misbehavior);
                }
            }
            Report::Status(status) => context.reported.status = status,
        }
    }

    pub(super) fn get_ingress_status(&self) -> IngressStatus {
        self.ingress
            .worker
            .as_ref()
            .map_or_else(|| self.context.reported.status.clone(), |it| it.get_status())
    }
}
