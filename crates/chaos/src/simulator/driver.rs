//! Drives one process as the node's threads do: input to the engine, actions to the workers.
//!
//! Each worker is a queue whose steps take random time, so workers of different kinds interleave.

use std::time::Duration;

use jonquil_engine::{Action, Event, ExecutionJob, Message, TransactionSource};
use jonquil_mempool::FeeJob;
use jonquil_rpc::Admission;
use jonquil_types::{
    Ballot, BlockRecord, MonotonicTime, SignedProposal, SignedVote, SigningState, Transaction, ValidatorIndex,
};
use jonquil_workers::{ExecutionOutcome, WorkerError};

use super::checker::is_recorded_position;
use super::node::{CrashTrigger, Process, Replica, Slowdown};
use super::plan::Role;
use super::scheduler::{Input, NodeIndex, Worker};
use super::sessions::keep_blocked_successors;
use super::simulation::Simulation;
use super::violation::{Checked, require};
use super::{Defect, Fault, ViolationKind};

/// Upper bound of the duration of a step on a healthy machine.
const MAX_STEP_DELAY: Duration = Duration::from_millis(4);
const MAX_OVERDUE_TIMEOUTS: u32 = 100;

impl Process {
    fn has_work(&self, worker: Worker) -> bool {
        match worker {
            Worker::VoteLog => !self.vote_log_queue.is_empty(),
            Worker::BlockLog => !self.block_log_queue.is_empty(),
            Worker::Execution => !self.execution_queue.is_empty(),
            Worker::Checkpoint => false,
        }
    }

    pub fn write_vote_log(&mut self) -> Result<Option<Event>, WorkerError> {
        let newest_state = self.vote_log_queue.last().map(|(_, state)| state.clone());
        let event = self.workers.vote_log.write_states(self.vote_log_queue.drain(..))?;
        if let Some(state) = newest_state {
            self.durable.signing_state = state;
        }
        Ok(event)
    }

    fn write_block_log(&mut self) -> Result<Option<Event>, WorkerError> {
        let queued = self.block_log_queue.clone();
        let event = self.workers.block_log.write_batch(&mut self.block_log_queue)?;
        for (_, record) in queued.range(..queued.len() - self.block_log_queue.len()) {
            match record {
                BlockRecord::Body(block) => drop(self.durable.bodies.insert(block.get_id())),
                BlockRecord::ChangeProof(_) => {}
                BlockRecord::Commit { certified, .. } => {
                    self.durable.commit_height = certified.block.get_height()
                }
            }
        }
        Ok(event)
    }
}

impl Simulation<'_> {
    pub fn handle_input(&mut self, node: NodeIndex, input: Input) -> Checked {
        let Some(process) = &mut self.nodes[node].process else { return Ok(()) };
        if let Some(backlog) = &mut process.backlog {
            backlog.push(input);
            return Ok(());
        }
        match input {
            Input::Timer(time) if time == process.timer_at => self.handle_timer(node),
            Input::Timer(_) => Ok(()),
            Input::Frame { peer, session, event } => self.receive_frame(node, peer, session, event),
            Input::Disconnect { peer, session } => self.end_session(node, peer, session),
            Input::Event(event) => self.deliver_event(node, *event),
            Input::Work(worker) => self.run_worker(node, worker),
        }
    }

    fn handle_timer(&mut self, node: NodeIndex) -> Checked {
        let now = self.scheduler.now;
        let is_due = |process: &Process| {
            process.protocol.get_next_deadline() <= MonotonicTime(0) + (now - process.started_at)
        };
        let process = self.get_process_mut(node);
        process.timer_at = MonotonicTime(u64::MAX);
        if !is_due(process) {
            return self.perform_actions(node);
        }
        self.deliver_event(node, Event::Timeout)?;
        let Some(process) = &mut self.nodes[node].process else { return Ok(()) };
        process.overdue_count = if is_due(process) { process.overdue_count + 1 } else { 0 };
        require!(
            process.overdue_count < MAX_OVERDUE_TIMEOUTS,
            BusyLoop,
            "the deadline of node {node} stays due"
        );
        Ok(())
    }

    /// Does nothing if the node has stopped.
    pub fn deliver_event(&mut self, node: NodeIndex, event: Event) -> Checked {
        let Some(process) = &self.nodes[node].process else { return Ok(()) };
        let Some(event) = process.peer_table.convert_event(event) else { return Ok(()) };
        if self.options.is_traced && !matches!(event, Event::Timeout) {
            self.write_trace(format_args!("node {node} <- {event:?}"));
        }
        let now = self.read_clock(node, process.started_at);
        self.get_process_mut(node).protocol.handle_event(event, now);
        self.perform_actions(node)
    }

    /// Performs the pending actions until the process stops, then sets its timer.
    pub fn perform_actions(&mut self, node: NodeIndex) -> Checked {
        for action in self.get_process_mut(node).protocol.drain_actions() {
            self.write_trace(format_args!("node {node} -> {action:?}"));
            self.perform_action(node, action)?;
            if self.nodes[node].process.is_none() {
                return Ok(());
            }
        }
        let process = self.get_process_mut(node);
        let deadline = process.started_at + (process.protocol.get_next_deadline() - MonotonicTime(0));
        if deadline < process.timer_at {
            process.timer_at = deadline;
            self.schedule_input(node, deadline, Input::Timer(deadline));
        }
        Ok(())
    }

    fn perform_action(&mut self, node: NodeIndex, action: Action) -> Checked {
        match action {
            Action::Send { to, message } => return self.send_checked_message(node, &to, &message),
            Action::VerifyTransactions { source, transactions } => {
                self.verify_for_engine(node, source, transactions)
            }
            Action::VerifyCertificate { block_id, certificate } => {
                let is_valid = self.verifier.is_valid_certificate(&certificate);
                self.schedule_event(node, Event::CertificateVerified { block_id, is_valid });
            }
            Action::CheckFees(job) => {
                let draft =
                    if let FeeJob::Proposal { draft, .. } = &job { Some(draft.clone()) } else { None };
                let mut event = self.get_process_mut(node).workers.fees.handle_job(job);
                if let (Some(draft), Some(Defect::FeeCheckIgnoresSessions)) = (draft, self.options.defect) {
                    keep_blocked_successors(&draft, &mut event);
                }
                self.schedule_ordered_event(node, event);
            }
            Action::WriteVoteLog { sequence, state } => {
                self.check_signing_state(node, &state)?;
                if self.options.defect == Some(Defect::VoteBeforeFsync) {
                    self.schedule_event(node, Event::VoteLogSynced(sequence));
                }
                self.get_process_mut(node).vote_log_queue.push((sequence, state));
                self.wake_worker(node, Worker::VoteLog, Duration::ZERO);
            }
            Action::WriteBlockLog { sequence, record } => {
                match &record {
                    BlockRecord::Body(block) => self.checker.record_body(block),
                    BlockRecord::Commit { certified, .. } => {
                        self.checker.check_commit(certified, &self.verifier)?
                    }
                    BlockRecord::ChangeProof(proof) => self.clients.add_change_proof(proof)?,
                }
                if self.options.defect == Some(Defect::BlockBeforeFsyncAfterDamage)
                    && self.nodes[node].damage.as_ref().is_some_and(|damage| damage.has_booted)
                {
                    self.schedule_event(node, Event::BlockLogSynced(sequence));
                }
                self.get_process_mut(node).block_log_queue.push_back((sequence, record));
                self.wake_worker(node, Worker::BlockLog, Duration::ZERO);
            }
            Action::Execute(job) => {
                if matches!(job, ExecutionJob::BeginRestore(_) | ExecutionJob::FinishRestore) {
                    self.arm_restore_crash(node);
                }
                self.get_process_mut(node).execution_queue.push_back(job);
                self.wake_worker(node, Worker::Execution, Duration::ZERO);
            }
            Action::Backfill(job) => return self.run_backfill_job(node, job),
            Action::Serve { to, request } => {
                let process = self.get_process_mut(node);
                let mut response = process.workers.serving.handle_request(request);
                if let Replica::Byzantine(byzantine) = &mut process.protocol {
                    response = byzantine.corrupt_response(response);
                }
                return self.send_message(node, &[to], &Message::SyncResponse(response));
            }
            Action::Admitted { token, height, results } => {
                self.count_admissions(&results);
                if let Some(sessions) = &mut self.sessions {
                    sessions.complete_admission(token, Admission { height, results });
                }
            }
            Action::SetPeers(table) => {
                for (peer, misbehavior) in table.get_quarantined_peers() {
                    self.write_trace(format_args!("node {node} quarantines validator {peer}: {misbehavior}"));
                    require!(
                        self.checker.faulty.contains(peer) || self.nodes[node].role != Role::Honest,
                        HonestPeerQuarantined,
                        "node {node} quarantined validator {peer}: {misbehavior}"
                    );
                }
                self.set_peer_table(node, table)
            }
            Action::Forward(_) | Action::RecordTimeline(_) | Action::ReportReadQuorum { .. } => {}
            Action::StoreEvidence(evidence) => {
                if let Err(error) = self.get_process_mut(node).workers.evidence.insert_evidence(evidence) {
                    return self.handle_worker_error(node, error.into());
                }
            }
            Action::Halt(_) if matches!(self.nodes[node].role, Role::Byzantine(_)) => {
                self.stop_process(node, false)
            }
            Action::Halt(reason) => {
                return Err(ViolationKind::Halt.with_detail(format_args!("node {node}: {reason}")));
            }
        }
        Ok(())
    }

    fn draw_step_delay(&mut self, slowdown: Slowdown, fault: Fault) -> Duration {
        let is_slow = self.scheduler.now < slowdown.until;
        self.fault_counts[fault as usize] += u64::from(is_slow);
        self.scheduler.draw_delay(if is_slow { slowdown.max_delay } else { MAX_STEP_DELAY })
    }

    /// Delivers the result of a verification, which is as slow as the node's execution.
    fn schedule_event(&mut self, node: NodeIndex, event: Event) {
        let time =
            self.scheduler.now + self.draw_step_delay(self.nodes[node].slow_execution, Fault::SlowExecution);
        self.schedule_input(node, time, Input::Event(Box::new(event)));
    }

    fn verify_for_engine(
        &mut self,
        node: NodeIndex,
        source: TransactionSource,
        transactions: Vec<Transaction>,
    ) {
        let event =
            Event::TransactionsVerified { source, results: self.clients.verify_transactions(transactions) };
        if matches!(source, TransactionSource::Repair { .. }) {
            return self.schedule_event(node, event);
        }
        self.schedule_ordered_event(node, event);
    }

    /// Delivers the results of gossip verification and of fee checks, which complete in order.
    fn schedule_ordered_event(&mut self, node: NodeIndex, event: Event) {
        let earliest = self.scheduler.now + self.scheduler.draw_delay(MAX_STEP_DELAY);
        let process = self.get_process_mut(node);
        process.last_ordered_event_at = process.last_ordered_event_at.max(earliest);
        let time = process.last_ordered_event_at;
        self.schedule_input(node, time, Input::Event(Box::new(event)));
    }

    fn send_checked_message(&mut self, node: NodeIndex, to: &[ValidatorIndex], message: &Message) -> Checked {
        let (validator, is_honest) = (self.nodes[node].validator, self.nodes[node].role == Role::Honest);
        let own_index = self.get_process_mut(node).peer_table.get_own_index();
        let epoch = self.get_process_mut(node).peer_table.get_committee().epoch;
        let mut has_locked = false;
        if matches!(message, Message::GroupVotes(_)) {
            self.count_effect("group_vote_messages");
        }
        match message {
            Message::Votes(_) | Message::RelayVote(_) | Message::GroupVotes(_) if is_honest => {
                for signed in message.get_votes().iter().filter(|signed| signed.signer == own_index) {
                    // The checker names signers by mesh index.
                    let signed = &SignedVote { signer: validator, ..*signed };
                    if !self.checker.has_vote(signed)
                        && !self.checker.has_epoch_ended(epoch, signed.vote.height)
                    {
                        self.check_new_vote(node, signed)?;
                        has_locked |= matches!(signed.vote.ballot, Ballot::Precommit(Some(_)));
                    }
                }
            }
            Message::Propagation(message) if is_honest => {
                if let Some(signed) = message.get_proposal().filter(|signed| signed.signer == own_index) {
                    self.check_own_proposal(node, &SignedProposal { signer: validator, ..*signed })?;
                }
            }
            _ => {}
        }
        self.send_message(node, to, message)?;
        let is_triggered = |trigger: &mut _| has_locked && matches!(trigger, CrashTrigger::Precommit { .. });
        match self.nodes[node].crash_trigger.take_if(is_triggered) {
            Some(CrashTrigger::Precommit { fault, old_disk: Some(disk) }) => {
                self.roll_back_disk(node, disk, fault)
            }
            Some(CrashTrigger::Precommit { fault, .. }) => self.crash_node(node, fault),
            _ => {}
        }
        Ok(())
    }

    /// Checks the votes that `state` adds to the previous vote log write, and the commit on which they rely.
    fn check_signing_state(&self, node: NodeIndex, state: &SigningState) -> Checked {
        let (Role::Honest, Some(process)) = (self.nodes[node].role, &self.nodes[node].process) else {
            return Ok(());
        };
        let previous =
            process.vote_log_queue.last().map_or(&process.durable.signing_state, |(_, state)| state);
        let height = state.committed_height;
        require!(
            height <= previous.committed_height.max(process.durable.commit_height),
            NotDurable,
            "node {node} writes its vote log before the fsync of the commit of height {height}"
        );
        let mut new_votes = state.votes.iter().filter(|signed| !previous.votes.contains(signed));
        new_votes.try_for_each(|signed| self.checker.check_early_vote(state, signed.vote))
    }

    fn check_new_vote(&mut self, node: NodeIndex, signed: &SignedVote) -> Checked {
        let vote = signed.vote;
        let height_window = self.get_height_window(vote.height);
        let durable = &self.get_process_mut(node).durable;
        let is_logged = is_recorded_position(&durable.signing_state, vote.get_position());
        require!(is_logged, NotDurable, "node {node} sent {vote:?} before the fsync of its vote log");
        let is_in_window = durable.commit_height + height_window >= vote.height
            || durable.inherited_precommits.contains(&vote);
        require!(
            is_in_window,
            NotDurable,
            "node {node} sent {vote:?} before the fsync of the commit below its window"
        );
        if let Ballot::Precommit(Some(decision)) = vote.ballot {
            let has_body = durable.bodies.contains(&decision.block_id)
                || durable.commit_height >= vote.height
                || durable.inherited_precommits.contains(&vote);
            require!(has_body, NotDurable, "node {node} sent {vote:?} before the fsync of the body");
        }
        // Up to its bound, a validator only sends the votes that its log has kept, and still counts toward `f`.
        let is_above_bound = vote.height > durable.signing_state.vote_bound;
        self.update_damage(node, vote.height, is_above_bound);
        self.checker.check_vote(signed)
    }

    fn check_own_proposal(&mut self, node: NodeIndex, signed: &SignedProposal) -> Checked {
        let proposal = signed.proposal;
        self.update_damage(node, proposal.height, false);
        if self.checker.check_proposal(signed)? {
            let logged = &self.get_process_mut(node).durable.signing_state;
            let is_logged = logged.committed_height >= proposal.height
                || logged
                    .proposals
                    .iter()
                    .any(|it| it.proposal.height == proposal.height && it.proposal.round >= proposal.round);
            require!(is_logged, NotDurable, "node {node} sent {proposal:?} before the fsync of its vote log");
        }
        Ok(())
    }

    /// Schedules the next step of `worker`, at least `pause` from now, unless one is scheduled.
    fn wake_worker(&mut self, node: NodeIndex, worker: Worker, pause: Duration) {
        if std::mem::replace(&mut self.get_process_mut(node).busy_workers[worker as usize], true) {
            return;
        }
        let execution_time =
            self.measurement.as_ref().and_then(|it| it.restart_model.get_execution_time(node));
        let delay = match worker {
            Worker::Execution if let Some(time) = execution_time => {
                let job = self.get_process_mut(node).execution_queue.front();
                if matches!(job, Some(ExecutionJob::Execute(_))) { time } else { Duration::ZERO }
            }
            Worker::Execution => self.draw_step_delay(self.nodes[node].slow_execution, Fault::SlowExecution),
            _ => self.draw_step_delay(self.nodes[node].slow_disk, Fault::SlowDisk),
        };
        self.schedule_input(node, self.scheduler.now + pause + delay, Input::Work(worker));
    }

    /// Runs before the write, because one that a power loss interrupts may still reach the disk.
    fn record_history_write(&mut self, node: NodeIndex) {
        let mut records = self.get_process_mut(node).block_log_queue.iter().rev();
        let height = records.find_map(|(_, record)| match record {
            BlockRecord::Commit { certified, output: None } => Some(certified.block.get_height()),
            _ => None,
        });
        self.nodes[node].history_height = height.unwrap_or(self.nodes[node].history_height);
    }

    fn run_worker(&mut self, node: NodeIndex, worker: Worker) -> Checked {
        if matches!(worker, Worker::BlockLog) {
            self.record_history_write(node);
        }
        let process = self.get_process_mut(node);
        process.busy_workers[worker as usize] = false;
        let into_outcomes = |event: Option<Event>| event.map(ExecutionOutcome::Event).into_iter().collect();
        let mut pause = None;
        let result = match worker {
            Worker::VoteLog => process.write_vote_log().map(into_outcomes),
            Worker::BlockLog => process.write_block_log().map(into_outcomes),
            Worker::Execution => {
                let job = process.execution_queue.pop_front().expect("a step is scheduled only for a job");
                process.workers.execution.handle_job(job)
            }
            Worker::Checkpoint => process.workers.checkpoint.run_step().map(|next_pause| {
                pause = next_pause;
                into_outcomes(process.workers.checkpoint.take_event())
            }),
        };
        let pause = pause.or(process.has_work(worker).then_some(Duration::ZERO));
        let outcomes = match result {
            Ok(outcomes) => outcomes,
            Err(error) => return self.handle_worker_error(node, error),
        };
        if let Some(pause) = pause {
            self.wake_worker(node, worker, pause);
        }
        outcomes.into_iter().try_for_each(|outcome| self.handle_outcome(node, outcome))
    }

    fn handle_outcome(&mut self, node: NodeIndex, outcome: ExecutionOutcome) -> Checked {
        let Some(process) = &mut self.nodes[node].process else { return Ok(()) };
        match outcome {
            ExecutionOutcome::Event(event) => return self.deliver_event(node, event),
            ExecutionOutcome::Committed(committed) => {
                self.checker.check_state(&process.workers.committed_state.read_committed().state)?;
                self.checker.check_output(&committed.block, &committed.output)?;
                self.confirm_transactions(node, &committed.block);
            }
            ExecutionOutcome::Restored(_) => {
                self.checker.check_state(&process.workers.committed_state.read_committed().state)?;
            }
            ExecutionOutcome::Checkpoint(job) => match process.workers.checkpoint.start_checkpoint(job) {
                Ok(()) => self.wake_worker(node, Worker::Checkpoint, Duration::ZERO),
                Err(error) => return self.handle_worker_error(node, error),
            },
        }
        Ok(())
    }
}
