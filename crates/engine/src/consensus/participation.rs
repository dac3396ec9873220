//! Records which validators helped to commit the recent blocks. It only feeds the status, and decides no vote.
//!
//! A certificate does not show that: a validator that refuses every proposal still follows the others' prevote quorum
//! with its precommit, but cannot replace one of them in that quorum.

use std::collections::BTreeMap;

use jonquil_types::{Ballot, Height, PublicKey, ValidatorIndex, Vote};

use super::Consensus;
use crate::chain::CLOCK_TOLERANCE;
use crate::compute_max_active_lag;
use crate::context::Context;

/// It is keyed by public key, so that it outlasts a change of the validator set.
pub(super) type ParticipationTable = BTreeMap<PublicKey, Participation>;

#[derive(Clone, Copy, Default)]
pub(crate) struct Participation {
    /// The committed blocks with its vote, less those that it refused. It saturates at `compute_max_active_lag` in both
    /// directions.
    score: i64,
    /// The highest height at which it can have voted while it was reachable.
    pub(crate) max_vote_height: Height,
}

impl Participation {
    pub(crate) fn supports_blocks(self) -> bool {
        self.score > 0
    }

    pub(crate) fn refuses_blocks(self) -> bool {
        self.score < 0
    }
}

impl Consensus {
    /// `certified` is the vote of the commit certificate of the current height.
    pub(crate) fn record_participation(&mut self, certified: Vote, context: &Context) {
        let (validators, machine) = (&context.get_committee().validators, &self.current.machine);
        // The machine counts an own vote only after its fsync.
        let own_votes = self.signer.get_state().iter_votes(certified.height).copied();
        let votes = machine.iter_prevotes(certified.round).chain(own_votes);
        let mut ballots = vec![(false, false); validators.get_count()];
        for signed in
            votes.filter(|it| (it.vote.height, it.vote.round) == (certified.height, certified.round))
        {
            if let Some((has_nil_prevote, has_block_vote)) = ballots.get_mut(signed.signer.to_usize()) {
                *has_nil_prevote |= signed.vote.ballot == Ballot::Prevote(None);
                *has_block_vote |= signed.vote.ballot.get_block_id() == certified.ballot.get_block_id();
            }
        }
        let max_score = compute_max_active_lag(context.block_interval) as i64;
        let update_entry = |index: ValidatorIndex, (has_nil_prevote, has_block_vote)| {
            let Participation { score, max_vote_height } = self.get_participation(index, context);
            // Above the next height, a validator with a wrong clock casts no nil prevote: it follows the quorum.
            let has_wrong_clock = context.link_delays.get_clock_error(index, context.now) > CLOCK_TOLERANCE;
            let step =
                if has_nil_prevote || has_wrong_clock { -1 } else { (has_block_vote || score < 0).into() };
            Participation {
                score: (score + step).clamp(-max_score, max_score),
                max_vote_height: match context.peers.get_reachable()[index.to_usize()] {
                    true => context.get_certified_height() + 1 + context.height_window,
                    false => max_vote_height,
                },
            }
        };
        let entries = validators.iter_indexes().zip(ballots).map(|(index, it)| update_entry(index, it));
        self.participation = validators.as_slice().iter().map(|it| it.public_key).zip(entries).collect();
    }

    pub(crate) fn get_participation(&self, index: ValidatorIndex, context: &Context) -> Participation {
        let validator = context.get_committee().validators.as_slice().get(index.to_usize());
        validator.and_then(|it| self.participation.get(&it.public_key)).copied().unwrap_or_default()
    }
}
