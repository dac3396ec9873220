//! Counts each validator's votes and proposals in the recent blocks, and derives who is down.
//!
//! A certificate lacks the precommits that arrive after its height window, so absence alone does not show a failure.
//! See `journal/validator-activity.md`.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_api::{ActivityReport, ValidatorActivity, ValidatorState};
use jonquil_consensus::Rotation;
use jonquil_types::{
    Block, Committee, Epoch, Height, ReputationEntry, Timestamp, ValidatorContact, ValidatorIndex,
    compute_height_window,
};

const MIN_COUNTED_BLOCKS: usize = 200;
/// In a large set, each validator still has this many turns in the counted blocks.
const MIN_COUNTED_ROTATIONS: usize = 4;
/// A validator is voting for this time and two block intervals after a block with its precommit.
const MAX_VOTE_AGE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
struct Tally {
    vote_count: u32,
    proposal_count: u32,
    /// The height of the precommit, and the time of the block that includes it.
    last_vote: Option<(Height, Timestamp)>,
}

/// Covers one epoch, because blocks name validators by index.
#[derive(Default)]
pub struct ActivityWindow {
    epoch: Epoch,
    /// The proposer of each block, and the signers of the certificate in it.
    blocks: VecDeque<(ValidatorIndex, Vec<ValidatorIndex>)>,
    tallies: Vec<Tally>,
    height: Height,
    /// That of the block at `height`.
    reputation: Vec<ReputationEntry>,
}

impl ActivityWindow {
    /// `committee` is that of the height of `block`.
    pub fn record_block(&mut self, block: &Block, committee: &Committee) {
        let (validator_count, metadata) = (committee.validators.get_count(), block.get_metadata());
        if self.epoch != committee.epoch {
            *self = Self { epoch: committee.epoch, ..Self::default() };
        }
        self.tallies.resize(validator_count, Tally::default());
        let signers = Vec::from_iter(metadata.certificate.iter().flat_map(|it| it.iter_signers()));
        let (header, vote_height) =
            (block.get_header(), metadata.certificate.as_ref().map(|it| it.vote.height));
        self.update_tallies(&[header.proposer], |tally| tally.proposal_count += 1);
        self.update_tallies(&signers, |tally| {
            (tally.vote_count, tally.last_vote) = (tally.vote_count + 1, vote_height.zip(Some(header.time)))
        });
        self.blocks.push_back((header.proposer, signers));
        if self.blocks.len() > MIN_COUNTED_BLOCKS.max(MIN_COUNTED_ROTATIONS * validator_count)
            && let Some((proposer, signers)) = self.blocks.pop_front()
        {
            self.update_tallies(&[proposer], |tally| tally.proposal_count -= 1);
            self.update_tallies(&signers, |tally| tally.vote_count -= 1);
        }
        self.height = header.height;
        self.reputation.clone_from(&metadata.reputation);
    }

    fn update_tallies(&mut self, validators: &[ValidatorIndex], update: impl Fn(&mut Tally)) {
        for validator in validators {
            self.tallies.get_mut(validator.to_usize()).into_iter().for_each(&update);
        }
    }

    /// `contacts` is empty on a follower.
    pub fn build_report(
        &self,
        committee: &Committee,
        contacts: &[ValidatorContact],
        block_interval: Duration,
        now: Timestamp,
    ) -> ActivityReport {
        let window = if self.epoch == committee.epoch { self } else { &Self::default() };
        let (set, height_window) = (&committee.validators, compute_height_window(block_interval));
        let schedule = Rotation::new(set, height_window)
            .build_schedule(window.height + height_window, &window.reputation);
        let validators = Vec::from_iter(set.iter_indexes().zip(set.as_slice()).map(|(index, validator)| {
            let tally = window.tallies.get(index.to_usize()).copied().unwrap_or_default();
            let has_recent_vote =
                tally.last_vote.is_some_and(|(_, time)| now <= time + MAX_VOTE_AGE + 2 * block_interval);
            let entry = window.reputation.iter().find(|entry| entry.validator == index);
            ValidatorActivity {
                name: validator.name.clone(),
                public_key: validator.public_key,
                state: match contacts.get(index.to_usize()) {
                    // Its precommits only follow the prevote quorum of the others.
                    Some(ValidatorContact::Refusing) => ValidatorState::Halted,
                    _ if has_recent_vote => ValidatorState::Voting,
                    Some(ValidatorContact::Reachable) => ValidatorState::Reachable,
                    Some(ValidatorContact::Halted) => ValidatorState::Halted,
                    Some(ValidatorContact::Unreachable { .. }) => ValidatorState::Down,
                    None => ValidatorState::Absent,
                },
                vote_count: tally.vote_count,
                last_vote_height: tally.last_vote.map(|(height, _)| height),
                proposal_count: tally.proposal_count,
                is_suspended: schedule.is_skipped(index),
                suspended_until: entry.map(|it| it.suspended_until).filter(|it| *it >= schedule.get_height()),
            }
        }));
        // A validator that votes for the others is no part of a quorum that this node can reach.
        let up_count = contacts.iter().filter(|contact| **contact == ValidatorContact::Reachable).count();
        ActivityReport {
            epoch: committee.epoch,
            block_count: window.blocks.len() as u32,
            certificate_count: window.blocks.iter().filter(|(_, signers)| !signers.is_empty()).count() as u32,
            failures_to_stall: (!contacts.is_empty())
                .then(|| (up_count + 1).saturating_sub(set.get_quorum())),
            validators,
        }
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::ValidatorContact::{Halted, Reachable, Refusing};
    use jonquil_types::testing::{build_genesis, certify_empty_block};
    use jonquil_types::{BlockMetadata, BlockPosition, Hash};

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(100);
    const UNREACHABLE: ValidatorContact = ValidatorContact::Unreachable { max_vote_height: Height(0) };

    /// Validator 3 is in no certificate, and has failed a round. Every block has the time 0.
    fn build_window() -> (ActivityWindow, Committee) {
        let (mut window, committee) =
            (ActivityWindow::default(), build_genesis(0, 4, INTERVAL, Hash::default()).to_committee());
        let certificate = Some(certify_empty_block(0, &committee, Height(1), None).certificate);
        let entry = ReputationEntry {
            validator: ValidatorIndex(3),
            failure_count: 1,
            suspended_until: Height(900),
            ..Default::default()
        };
        let metadata = BlockMetadata { certificate, reputation: vec![entry], ..Default::default() };
        for height in 1..=300 {
            let position = BlockPosition {
                height: Height(height.into()),
                proposer: ValidatorIndex(height % 2),
                ..Default::default()
            };
            window.record_block(&Block::new(position, metadata.clone(), Vec::new()), &committee);
        }
        (window, committee)
    }

    #[test]
    fn counts_cover_the_recent_blocks_of_the_epoch() {
        let (window, committee) = build_window();
        let report = window.build_report(&committee, &[], INTERVAL, Timestamp(0));
        let rows = report.validators.iter().map(|it| (it.vote_count, it.proposal_count, it.is_suspended));
        assert_eq!(
            Vec::from_iter(rows),
            [(200, 100, false), (200, 100, false), (200, 0, false), (0, 0, true)]
        );
        assert_eq!(report.validators[3].suspended_until, Some(Height(900)));
        let next =
            window.build_report(&Committee { epoch: Epoch(1), ..committee }, &[], INTERVAL, Timestamp(0));
        assert_eq!((report.block_count, next.block_count, next.validators[0].vote_count), (200, 0, 0));
    }

    #[test]
    fn validator_without_votes_is_down_only_if_it_is_unreachable() {
        let (window, committee) = build_window();
        let cases: [(&[_], _, _, _); 8] = [
            (&[Reachable; 4], 0, "voting voting voting reachable", Some(2)),
            (&[Reachable, Reachable, UNREACHABLE, UNREACHABLE], 0, "voting voting voting down", Some(0)),
            (&[Reachable, Reachable, UNREACHABLE, Reachable], 0, "voting voting voting reachable", Some(1)),
            (&[Reachable, Reachable, Refusing, Reachable], 0, "voting voting halted reachable", Some(1)),
            (&[Reachable, Reachable, Reachable, Halted], 0, "voting voting voting halted", Some(1)),
            (&[Reachable, Reachable, UNREACHABLE, UNREACHABLE], 4, "reachable reachable down down", Some(0)),
            (&[Reachable, UNREACHABLE, UNREACHABLE, UNREACHABLE], 4, "reachable down down down", Some(0)),
            (&[], 0, "voting voting voting absent", None),
        ];
        for (contacts, seconds, expected_states, expected_failures) in cases {
            let report = window.build_report(
                &committee,
                contacts,
                INTERVAL,
                Timestamp(0) + Duration::from_secs(seconds),
            );
            let states = Vec::from_iter(report.validators.iter().map(|it| it.state.to_string())).join(" ");
            assert_eq!((&*states, report.failures_to_stall), (expected_states, expected_failures));
        }
    }
}
