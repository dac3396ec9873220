# Retired keys misled a node that had the change proofs

**Found by:** A model's reading of the code. The tests below reproduce it. **The [block accumulator](block-accumulator.md) removes the limits below from rules version 5 on,** and the ignored tests named here now pass.
For earlier blocks, [a restore is fixed](bug-restore-takes-unconfirmed-result.md), and `ancestors_from_before_the_accumulator_are_unproven_too` still shows the limit of the backfill.

**Symptom:** With the keys of a quorum of an ended epoch, one peer could make a node store false receipts for a true block, restore a false state, store a planted
block below a gap, or exit with a result mismatch. A node that had learned the proof while running also executed forged blocks. A trusted checkpoint accepted a proof with
another last block or result, and a false `history_header` below the tip shortened the history from which a restart rebuilds the replay set.

**Cause:** A block ID does not cover the result, and an epoch ID covers only the change and its height. Only the proofs present at a start anchored the parent IDs.
Manifests were grouped by heights, so a liar's could stand for an honest group.

**Fix:** [The manual](../docs/validators.md#clients-and-checkpoints) has the rules. Each proof that retires an epoch anchors the parent IDs, and results come from the certificates that
later blocks include. For what no block names, the peers are asked. A result mismatch at a retired height halts the node only once an honest peer has sent that result.
`Committee::proofs_hash` ties a checkpoint to the earlier proofs. The checkpoint worker checks the start of a restored history against the stored header.

**Limit:** Nothing on the chain names the results of the last `W - 1` heights below an epoch's end. If every connected peer that has one lies, the backfill or a restore accepts
it; requiring `f + 1` would lose those receipts whenever a whole set is replaced. The certificates of those heights in a snapshot's history are not checked. Closing this needs the first blocks of an epoch to include
these certificates, which changes the validity rules. A block below a gap whose headers no connected peer has is likewise
[accepted unless a peer has another](bug-retired-gap-ends-backfill.md). The ignored test `forged_decision_that_no_other_peer_can_contradict_is_rejected` shows the limit.

The ancestors of such a block count as linked, so a liar that plants one inside a gap also replaces the blocks below the gap that an honest peer has
(`ancestors_of_an_unlinked_block_are_unproven_too`, ignored). No request returns a peer's highest header below a height. Asking about every block takes a round trip each, and 10 s with
one silent peer. Asking once per page leaves up to 255 false blocks. Fetching the lower offers first lets a liar without keys delay true blocks for good.
A peer that is down or silent for 10 s counts as having no header, for the same reason.

Asking about every block was tried: `find_unproven_decision` took a block as proven only if the log has every block from it up to the end of its epoch. The ignored test then passes, and so do the six other
short tests of its file. It was not kept, for two reasons that follow from the code. The planted child still names a false parent, so the true blocks are rejected too, with the peer that sends them. And without any stolen key,
every true block below a permanent gap would take a poll, so one silent peer would slow the backfill to one block in 10 s. A complete fix needs a request for a peer's highest header below a height, and a way to remove stored blocks.

Two ways to keep an honest peer's headers out are closed. Each answer of the fastest peer sent a new request to all, so a liar could fill the queue of a slower one until it timed out;
a peer now has one open request (`long_gap_is_linked_without_flooding_a_slow_peer`). The links also start at the change proof if that is nearer, so they need no header of a later epoch.

The limit of 262,144 IDs concerns only block sync. That test links a longer gap, and `long_retired_epoch_is_imported_completely` stores a longer epoch through the backfill's worker.

**Test:** `crates/engine/tests/sync/retired_keys.rs`, `crates/workers/tests/workers/retired_keys.rs`, and `checkpoint_covers_the_last_block_and_result_of_each_earlier_epoch` in `crates/types/tests`.

**Cost:** Block sync downloads the blocks of retired epochs two or three times, and holds up to about 50 MB of IDs. The backfill needs `W` more round trips per retired epoch. A peer that ignores those requests adds 10 s to each,
unless `f + 1` others agree.

## What no rule can reject before the accumulator

Take a block below a gap of headers, or a result of the last `W - 1` heights of an epoch, for which one peer or endpoint has a certificate and no other knows anything. In one execution that peer is honest and has the last copy.
In another it has the retired keys, and the true value differs. Nothing that later validators have signed can be linked to either value, so a node or a client receives messages that pass the same checks in both.
It accepts the forgery, or loses confirmed history without any fault. A client with a checkpoint chooses the second.

Requiring `f + 1` supporters for an unlinked block was tried: `unproven_page_needs_an_honest_peer_or_no_contradiction` then fails for the true block of a single holder, whose backfill would never end.
The two expected failures also have cases that more downloads could decide: the ancestors whose headers one honest peer has, and a client's block beyond its 64 links. Their attempts and costs are above, and in [the client's entry](bug-retired-keys-forge-unlinked-block.md).
