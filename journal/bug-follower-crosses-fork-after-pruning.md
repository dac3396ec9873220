# A follower crosses a fork once the child of its tip is pruned

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `follower-crosses-fork-after-pruning`
reproduces it.

**Symptom:** After a fork by more than `f` rollbacks, and with that child deleted on every peer, a follower restored the other branch and became
`active` instead of exiting with 3.

**Cause:** [Only that child](bug-follower-crosses-fork.md) links the node's tip to the peers' chain. Without it, the snapshot rests on its certificate
alone.

**Fix:** Retention first stores the headers of the blocks that it deletes, with one certificate per 512 heights. Below a gap, a node asks all peers for the header
of its tip's child before it stores any history. A matching answer counts toward the end of the check only from a source of the manifest, since another peer may be on the node's own branch.
A record of block IDs alone would be a quarter of the size, but is no evidence: a follower trusts no number of upstreams, so one liar could have stopped it. A header that
[retired keys](bug-retired-keys-forge-sync.md) may have certified stops a node only once `f + 1` validators, or all upstreams, present a conflict. Until then it takes no snapshot from them.

If no peer has the header, nothing can link the chains. Refusing would strand every honest node whose peers pruned under an earlier release, so the node restores, warns and counts
`unlinked_snapshots`, which has an alert. **That case is still open:** the only evidence of the fork is deleted, and the peers' later blocks are equally valid on both branches.
The ignored test `fork_at_the_tip_is_detected_although_no_peer_has_the_pruned_header` shows it.

**Tried:** Halting on every unlinked snapshot. That test then passes, but two tests in which the peers are on the node's own chain fail.
No rule can pass both it and `restore_is_reported_as_unlinked_only_after_the_peers_deny_the_header`: the node has the same disk in each, and gets validly certified blocks from height 60 on.
Whether the parent ID in block 60 leads to its tip depends only on the 49 headers between, which are preimages that no one stores.

**Test:** `crates/engine/tests/sync/tip_check.rs` and `crates/workers/tests/workers/retention.rs`.

**Cost:** About 135 bytes per pruned block, up to 2^24 blocks (2.3 GB), and one read of each commit before its deletion. A silent source delays a restore by 1.5 s, or by 5 s
if no other has the header. The validator messages and the feed have a new request.

**Later:** A tip of rules version 5 is checked against the [block accumulator](block-accumulator.md), which no node prunes. The open case remains for earlier tips.
