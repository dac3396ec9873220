//! The start-up handshake. A node cannot always tell from its own disk that the disk was rolled back, so it
//! asks a quorum what they hold from it before it signs or serves.

use std::collections::BTreeSet;
use std::time::Duration;

use jonquil_types::{Epoch, Hash, Height, MonotonicTime, ValidatorIndex, hash_value};

use crate::Message;
use crate::context::Context;

const CHALLENGE_INTERVAL: Duration = Duration::from_millis(300);
/// After this long a node whose log shows no rollback counts itself toward the quorum of answers, so
/// that it restarts without an operator while `f` others are down.
const SELF_ANSWER_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Handshake {
    challenge: Hash,
    started_at: MonotonicTime,
    last_sent_at: MonotonicTime,
    responders: BTreeSet<ValidatorIndex>,
    revealed_height: Option<Height>,
    /// The result of an earlier handshake of this process, if it was below the last height of its epoch, and this
    /// node has since been a member with an intact log. The change then committed while the process ran.
    earlier_height: Option<Height>,
}

impl Handshake {
    pub(super) fn new(context: &Context) -> Self {
        Self {
            challenge: hash_value("challenge", &context.get_seed()),
            started_at: context.now.monotonic,
            last_sent_at: context.now.monotonic,
            responders: BTreeSet::new(),
            revealed_height: None,
            earlier_height: None,
        }
    }

    /// Returns the handshake with the set that follows `epoch`.
    pub(super) fn build_successor(&self, epoch: Epoch, is_rolled_back: bool, context: &Context) -> Self {
        let last_height = context.get_history().get_proofs_from(epoch)[0].header.height;
        let is_current = |height: &Height| *height < last_height && !is_rolled_back && context.is_validator();
        Self { earlier_height: self.get_recovery_height().filter(is_current), ..Self::new(context) }
    }

    /// Returns the height that the node must commit before it serves clients. A repetition delays only its votes.
    pub(super) fn get_recovery_height(&self) -> Option<Height> {
        self.earlier_height.or(self.revealed_height)
    }

    /// Returns the highest certified height that a quorum knew, once the handshake has finished.
    pub(super) fn get_revealed_height(&self) -> Option<Height> {
        self.revealed_height
    }

    /// An earlier set cannot reveal the votes of a later epoch. There can be none if its answers showed
    /// no certificate within two windows of the last height of `epoch`.
    pub(super) fn covers_next_epoch(&self, epoch: Epoch, context: &Context) -> bool {
        let ending_proof = context.get_history().get_proofs_from(epoch).first();
        self.revealed_height
            .zip(ending_proof.zip(context.find_height_window(epoch)))
            .is_some_and(|(height, (proof, height_window))| height + 2 * height_window <= proof.header.height)
    }

    pub(super) fn send_challenge(&self, mut to: Vec<ValidatorIndex>, context: &mut Context) {
        if self.revealed_height.is_none() {
            to.retain(|peer| !self.responders.contains(peer));
            context.send_message(to, Message::Challenge(self.challenge));
        }
    }

    pub(super) fn record_answer(&mut self, from: ValidatorIndex, challenge: Hash) {
        if challenge == self.challenge {
            self.responders.insert(from);
        }
    }

    /// Returns whether the handshake has just finished. Until then it repeats the challenge.
    pub(super) fn try_finish(&mut self, is_rolled_back: bool, context: &mut Context) -> bool {
        if self.revealed_height.is_some() || !context.is_validator() {
            return false;
        }
        let (now, validators) = (context.now.monotonic, &context.get_committee().validators);
        // The delay lets peers connect to a process that has just started. One that has seen the change commit
        // need not wait for the validators that are down, which would stall the chain.
        let has_all_answers = self.responders.len() + 1 == validators.get_count()
            || self.earlier_height.is_some()
                && context.peers.list_connected().iter().all(|peer| self.responders.contains(peer));
        let counts_itself =
            !is_rolled_back && (has_all_answers || now - self.started_at >= SELF_ANSWER_DELAY);
        if self.responders.len() + usize::from(counts_itself) >= validators.get_quorum() {
            context.metrics.handshake_ms += (now - self.started_at).as_millis() as u64;
            self.revealed_height = Some(context.get_certified_height());
        } else if now - self.last_sent_at >= CHALLENGE_INTERVAL {
            self.last_sent_at = now;
            self.send_challenge(context.peers.list_connected(), context);
        }
        self.revealed_height.is_some()
    }
}
