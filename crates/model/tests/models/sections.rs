use jonquil_model::find_counterexample;
use jonquil_model::streaming::Section::{self, Empty, Signed};
use jonquil_model::streaming::SectionWeakening::{self, *};
use jonquil_model::streaming::{
    BlockId, BlockSpec, NO_LONG_EMPTY_RUN, ONE_CHAIN, PROGRESS, Parameters, SectionRules, StreamingModel,
    Weakening,
};

use crate::assert_found;
use crate::streaming::{build_block, build_change, build_parameters, check_rules};

const fn derive_block(parent: Option<BlockId>, section: Section) -> BlockSpec {
    BlockSpec { section: Some(section), ..build_block(parent, 0) }
}

const fn derive_change(parent: Option<BlockId>, section: Section) -> BlockSpec {
    BlockSpec { has_change: true, ..derive_block(parent, section) }
}

const A: Section = Signed(0);
const B: Section = Signed(1);
const FIRST: BlockSpec = derive_block(None, A);
const REPLACEMENT: BlockSpec = build_block(None, 1);
const CHILD: BlockSpec = derive_block(Some(0), A);

/// One section has a block under each parent.
const REPLACED_BRANCH: &[BlockSpec] = &[FIRST, REPLACEMENT, CHILD, derive_block(Some(1), A)];
/// The proposers of both heights equivocate, and the first one is also late.
const CONFLICTS_AT_BOTH_HEIGHTS: &[BlockSpec] = &[
    FIRST,
    derive_block(None, Empty),
    REPLACEMENT,
    CHILD,
    derive_block(Some(0), B),
    derive_block(Some(1), A),
    derive_block(Some(2), A),
    derive_block(Some(2), B),
];
/// Only the block of the second round has children.
const CONFLICT_ABOVE_REPLACEMENT: &[BlockSpec] = &[REPLACEMENT, CHILD, derive_block(Some(0), B)];
const THREE_HEIGHTS: &[BlockSpec] = &[FIRST, REPLACEMENT, CHILD, derive_block(Some(2), A)];
const EMPTY_RUN: &[BlockSpec] = &[
    derive_block(None, Empty),
    derive_block(Some(0), Empty),
    build_block(Some(0), 1),
    FIRST,
    derive_block(Some(3), Empty),
];
const CHANGE_IN_BRANCH: &[BlockSpec] =
    &[FIRST, derive_change(Some(0), A), derive_block(Some(1), A), derive_block(Some(1), B)];
/// The old rules have votes at the second height when a change enables sections there.
const UPGRADE: &[BlockSpec] = &[
    build_block(None, 0),
    build_change(None, 1),
    build_block(Some(0), 0),
    derive_block(Some(1), A),
    derive_block(Some(1), B),
];
const BLOCK_BESIDE_SECTION: &[BlockSpec] = &[FIRST, build_block(None, 0), CHILD];
const TWO_DERIVATIONS: &[BlockSpec] = &[FIRST, FIRST, CHILD];

fn build_rules(weakenings: &'static [SectionWeakening]) -> SectionRules {
    SectionRules { first_epoch: 0, max_empty_run: 1, weakenings }
}

fn enable_sections(blocks: &'static [BlockSpec], round_count: u8) -> Parameters {
    Parameters { sections: Some(build_rules(&[])), ..build_parameters(blocks, round_count) }
}

fn assert_violates(weakenings: &'static [SectionWeakening], parameters: Parameters, property: &'static str) {
    let model = StreamingModel::new(Parameters { sections: Some(build_rules(weakenings)), ..parameters });
    assert_found((weakenings, parameters.weakening), find_counterexample(model, property));
}

#[test]
fn rules_hold_with_a_replaced_branch() {
    check_rules(enable_sections(REPLACED_BRANCH, 3));
}

#[test]
fn rules_hold_with_conflicts_at_both_heights() {
    let sections = Some(SectionRules { max_empty_run: 2, ..build_rules(&[]) });
    check_rules(Parameters { sections, ..build_parameters(CONFLICTS_AT_BOTH_HEIGHTS, 2) });
}

#[test]
fn rules_hold_for_three_heights() {
    for height_window in [2, 3] {
        check_rules(Parameters { height_window, ..enable_sections(THREE_HEIGHTS, 2) });
    }
}

#[test]
fn rules_hold_after_a_run_of_empty_blocks() {
    check_rules(enable_sections(EMPTY_RUN, 2));
}

#[test]
fn rules_hold_across_epochs() {
    check_rules(enable_sections(CHANGE_IN_BRANCH, 2));
}

#[test]
fn rules_hold_across_the_change_that_enables_sections() {
    let sections = Some(SectionRules { first_epoch: 1, ..build_rules(&[]) });
    check_rules(Parameters { sections, ..build_parameters(UPGRADE, 2) });
}

#[test]
fn rules_hold_with_a_nondeterministic_derivation() {
    check_rules(enable_sections(TWO_DERIVATIONS, 3));
}

/// The position of a section prevote suffices while execution is deterministic.
#[test]
fn rules_hold_although_an_equal_round_overrides_a_lock() {
    let sections = Some(build_rules(&[SectionsStartWithinEpoch, EqualRoundOverridesLock]));
    check_rules(Parameters { sections, ..build_parameters(BLOCK_BESIDE_SECTION, 2) });
    let sections = Some(build_rules(&[EqualRoundOverridesLock]));
    check_rules(Parameters { sections, ..build_parameters(REPLACED_BRANCH, 3) });
}

#[test]
fn rules_hold_with_adopted_locks() {
    check_rules(Parameters { allows_lock_adoption: true, ..enable_sections(REPLACED_BRANCH, 2) });
}

#[test]
fn rules_hold_with_conflicts_for_three_rounds() {
    check_rules(Parameters { is_ordered_by_round: true, ..enable_sections(CONFLICTS_AT_BOTH_HEIGHTS, 3) });
}

#[test]
fn rules_hold_for_four_rounds() {
    check_rules(Parameters { is_ordered_by_round: true, ..enable_sections(REPLACED_BRANCH, 4) });
}

#[test]
fn unlimited_run_of_empty_blocks_commits_no_transaction() {
    assert_violates(&[EmptyRunIsUnlimited], enable_sections(EMPTY_RUN, 1), NO_LONG_EMPTY_RUN);
}

#[test]
fn prevote_without_a_position_forks_at_an_upgrade_within_an_epoch() {
    let weakenings = &[PrevoteHasNoPosition, SectionsStartWithinEpoch, EqualRoundOverridesLock];
    assert_violates(weakenings, enable_sections(BLOCK_BESIDE_SECTION, 2), ONE_CHAIN);
}

#[test]
fn prevote_without_a_position_forks_if_a_later_one_erases_it() {
    let weakenings = &[PrevoteHasNoPosition, PrevoteIsErased, EqualRoundOverridesLock];
    assert_violates(weakenings, enable_sections(&[FIRST, const { derive_block(None, B) }], 3), ONE_CHAIN);
}

#[test]
fn prevote_without_a_position_fails_a_round_at_each_height_after_a_power_loss() {
    assert_violates(&[PrevoteHasNoPosition], enable_sections(REPLACED_BRANCH, 1), PROGRESS);
}

#[test]
fn certificate_of_another_round_forks() {
    let weakenings = &[CertificateCountsUnderAnyParent, EqualRoundOverridesLock];
    assert_violates(weakenings, enable_sections(CONFLICT_ABOVE_REPLACEMENT, 3), ONE_CHAIN);
}

#[test]
fn certificate_of_another_round_stalls() {
    assert_violates(
        &[CertificateCountsUnderAnyParent],
        enable_sections(CONFLICT_ABOVE_REPLACEMENT, 2),
        PROGRESS,
    );
}

#[test]
fn lock_that_its_own_round_overrides_forks_with_a_nondeterministic_derivation() {
    assert_violates(&[EqualRoundOverridesLock], enable_sections(TWO_DERIVATIONS, 2), ONE_CHAIN);
}

#[test]
fn lock_without_its_section_stalls() {
    assert_violates(&[LockOmitsSection], enable_sections(&[FIRST], 1), PROGRESS);
}

#[test]
fn derivation_on_an_undecided_change_forks() {
    let weakening = Some(Weakening::VoteAboveUndecidedChange);
    assert_violates(&[], Parameters { weakening, ..enable_sections(CHANGE_IN_BRANCH, 1) }, ONE_CHAIN);
}

#[test]
fn precommit_after_only_the_certificate_of_the_parent_forks() {
    let weakening = Some(Weakening::ParentIsOnlyCertified);
    assert_violates(&[], Parameters { weakening, ..enable_sections(REPLACED_BRANCH, 2) }, ONE_CHAIN);
}
