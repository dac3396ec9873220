//! The names of the behaviours. `docs/lying-validators.md` gives the protocol's response to each.

use std::fmt;

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Behavior {
    /// Announces one block and broadcasts the fragments of another.
    InconsistentFragments,
    /// Commits to shards that decode differently by subset.
    InconsistentShards,
    /// Proposes different blocks to two halves of the validators.
    SplitProposal,
    /// Proposes two blocks that differ only in time.
    TimeOnlyRival,
    /// Proposes a second block after the first has a certificate.
    LateRival,
    /// Proposes early on a parent that loses, then on the real parent.
    OrphanProposal,
    /// Proposes just before or after the propose timeout.
    LateProposal,
    /// Proposes blocks without transactions.
    EmptyProposal,
    /// Proposes an empty block shortly before the propose timeout.
    LateEmptyProposal,
    /// Proposes late, and only transactions of its own.
    CensoringProposal,
    /// Proposes slightly late and omits a fixed half of the transactions.
    MarginalProposal,
    /// Sends its proposal to too few validators for a quorum.
    UnspreadProposal,
    /// Sends its block only to the next proposers, so that they build on a parent that loses.
    HiddenParent,
    /// Proposes only transactions that it never gossiped.
    UnseenBlock,
    /// Announces transactions that it never sends to anyone.
    WithheldBodies,
    /// Gossips one transaction and proposes another with the same nonce.
    NonceRival,
    /// Announces truncated, repeated or misplaced short IDs.
    FalseShortIds,
    /// Gossips and proposes transactions whose IDs share a prefix.
    StuffedPrefix,
    /// Proposes a transaction with an invalid signature.
    ForgedSignature,
    /// Proposes a nonce that is committed, or one nonce twice.
    ReplayedNonce,
    /// Proposes a transaction outside its validity window.
    ExpiredTransaction,
    /// Proposes a block above the size limits.
    OversizedBlock,
    /// Proposes a block above the cost limit.
    ExcessiveCost,
    /// Proposes a block whose header names another parent.
    WrongParent,
    /// Proposes block times at and far beyond the clock tolerance.
    ExtremeTime,
    /// Includes certificates without the precommits of honest validators.
    OmittedSigners,
    /// Proposes reputation records that suspend honest validators.
    FalseReputation,
    /// Complains about every honest validator and about no Byzantine node, as all forged proposals also do.
    FalseComplaints,
    /// Sends and includes certificates with a repeated signer, one signer too few or a forged signature.
    InvalidCertificate,
    /// Includes the removal of an honest validator, with too few or with forged approvals.
    UnapprovedChange,
    /// Sends conflicting votes.
    Equivocation,
    /// Completes a prevote quorum at one honest validator only, a different one each round.
    HiddenQuorum,
    /// Completes a commit certificate at one honest validator only, and claims a huge height.
    HiddenCommit,
    /// Precommits nil at every second height, and the child of that height's block.
    ChildOnlyPrecommit,
    /// Completes the certificates of its block and of the child alone, and shows only that of the child.
    EarlyCertificate,
    /// Precommits a false result hash.
    WrongResult,
    /// Sends heartbeats but no votes.
    WithheldVotes,
    /// Sends old votes and proposals back to their signers, also in the start-up handshake.
    ReplayedVote,
    /// Proposes two blocks and votes for each toward one half. More than f such validators cause a fork.
    SplitBrain,
    /// Answers repair and announcement requests with altered content, and sends such replies unrequested.
    WrongRepair,
    /// Sends each repair reply late and several times.
    RepeatedRepair,
    /// Never answers repair or announcement requests.
    SilentRepair,
    /// Answers repair requests one transaction at a time.
    TricklingRepair,
    /// Labels valid shards and fragments with another index.
    WrongIndex,
    /// Gossips its clients' transactions to one relay group only.
    SelectiveGossip,
    /// Forwards no gossip, shards or votes.
    DroppingRelay,
    /// Alters the gossip batches that it forwards.
    CorruptingRelay,
    /// Acknowledges client transactions and discards them.
    DroppedSubmissions,
    /// Refuses client transactions and gossips them.
    FalseRefusal,
    /// Claims a huge height and never proves it.
    HugeHeight,
    /// Ignores sync and catch-up requests.
    StalledSync,
    /// Serves forged blocks, manifests and chunks.
    ForgedSync,
    /// Floods validly signed votes and proposals for future rounds and heights.
    FutureFlood,
    /// Floods votes, proposals and certificates with forged signatures.
    ForgedFlood,
    /// Floods messages whose lengths and indexes are 0, at the limit or at the maximum.
    BoundaryFlood,
    /// Requests every transaction of each proposal, and committed blocks, that it already has.
    RequestFlood,
    /// Runs a seeded combination of the preceding behaviours that changes every few heights.
    Mixed,
    /// Withholds its votes, gossips selectively, and proposes full blocks of forged transactions on unknown parents.
    LargeOrphanProposal,
    /// Gossips validly signed batch transactions of new accounts, without regard to its admission credit.
    GossipFlood,
    /// Withholds its votes, and sends one validator padded shard messages for a height above its window.
    PaddedShards,
    /// Proposes one valid block of 16 MB, and then requests it from each honest validator ten times a second.
    LargeBlockRequests,
    /// Publishes batches of expired transactions to every validator, as if each were its relay.
    RelayFlood,
    /// Proposes the transactions of client sessions in any order, including refused and superseded ones.
    ReorderedSession,
    /// Proposes in time, and omits the cancels and all other priority transactions.
    OmittedCancels,
    /// Proposes in time, and lists the priority transactions last.
    InvertedPriority,
    /// Sends some honest validators transactions that no other gets, and only promises repairs.
    PrivateGossip,
    /// Gossips many transactions to all but some honest validators.
    HiddenGossip,
    /// Proposes a transaction that the next proposer's group lacks, and only promises repairs.
    SelectiveRepair,
    /// Floods a chain of own empty gossip batches behind a missing one.
    EmptyBatchChain,
    /// Forwards old gossip batches of the other origins to its group, and pulls batches that it has.
    ReplayedBatches,
    /// Sends nothing to the honest validators of its own group.
    IgnoredGroup,
}

impl Behavior {
    /// Returns the behaviours that a seed may draw. Those after `Mixed` need a particular load or exhaust a resource.
    pub(crate) fn list_drawable() -> &'static [Self] {
        &Self::value_variants()[..=Self::Mixed as usize]
    }
}

impl fmt::Display for Behavior {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}
