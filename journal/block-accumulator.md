# An accumulator of all blocks and results

## Problem

Whoever steals a quorum of retired keys can certify any block of their own epoch. With the change proof, nodes and clients followed parent IDs down from
that epoch's end, took a result from the block `W` heights later, and polled their peers about the rest. Three holes remained, each with a failing test:
[a client](bug-retired-keys-forge-unlinked-block.md) accepted a false block 64 or more heights down, nothing named the last `W - 1` results, and
[a node](bug-retired-keys-forge-sync.md) stored a planted block below a gap, with its ancestors. A trusted checkpoint closed them for a client only by hiding all earlier history,
also after a mere parameter change, and the client then reported honest nodes as faulty.

## Decision

From rules version 5, each block's execution appends `(block_id, result_hash)` of its parent to a Merkle mountain range whose peaks are in the state. It must be the parent, because a
block's own result depends on its state root. The first block of an epoch thus covers all of the previous one.

The alternatives below were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the root goes | A state entry, so that snapshots carry it and no encoding changes | The header or the result: released clients hash both |
| Tree | That of the receipts. Folding the peaks from the right gives its root, so Rust and Python already had a verifier for many leaves | `ckb-merkle-mountain-range` 0.6.1: a second proof format for every client, to save an append of ten lines. Tiles and their repair would remain |
| State entries | One per peak, and one with the first height and the root | Peaks alone: a proof of scattered heights would need a state proof for each of up to 30 slots |
| Heights before the upgrade | The certified first height tells them apart | Believing a block's own rules version or a node's "no proof": a forger would choose either |
| Storage | Tiles of 1,024 hashes, one file each | One file in post-order: a restore fills it from the end, and `Disk` only appends. 256 per file make 1.5 million files a year at 80 ms; 4,096 quadruple the hashing per proof |
| Durability | A write before each checkpoint, and replay | An fsync per block, on the commit path |

**A tile is a list of adjacent subtrees, not of leaves.** The first design had an optional hash per leaf. A restored node, which has only peaks, could then prove nothing in its newest tiles until a
peer had filled them, and one leaf lost everywhere would have cost all later proofs. With subtrees, a peak stands for its missing leaves. A restore, a deleted file, a damaged one and one of an
abandoned branch all become one case, with one repair: replace a known hash with lower ones that hash to it. Files are trusted no more than peers.

**The backfill's worker never asks about a height that has a leaf.** The first design let the engine fetch a proof and hand back a verdict, as it does for the poll. But a peer that can
prove a height also has its tile, so the worker waits for that. Only the rules version of a linked block, or the node's own state, sends a height to the poll.

**An anchor at a retired epoch's last height** counts, because the change proof fixes its result. Otherwise a new set that needs a restore for its first quorum could not verify it. A client that has
seen a later block requires a later anchor, which exposes a forged change proof.

**A checkpoint** needs a leaf for each earlier height. Below the accumulator, the client fetches the change proofs from the genesis, requires that they lead to the checkpoint, and accepts
the certificates of the sets that were not retired by then. It blames no node for the rest.

## What was not deleted

The poll, the links of nodes and clients, and the header check before a restore all remain, because a chain of the previous release has no leaves for its past. They now run only there, and
block sync also falls back to links if no peer has a proof. So this adds code and removes little. The header archive is no longer written for epochs that begin with the accumulator. It continues
to the end of the upgrade's epoch, where links to the older blocks start.

A read of a retired height now fails if no endpoint has a state at or above the epoch's end. The certificate used to suffice then, which was one of the holes.

## Measurements

Four validators at 10 ms blocks, upgraded from the previous release at height 300, on a shared machine; one run, with about 3,200 leaves. The Python verifier checked a proof of each kind. Times are medians of 30 HTTP calls from Python.

| Proof | Bytes | Time |
|---|---|---|
| One height | 1,388 | 1.5 ms |
| 128 adjacent heights | 6,404 | 1.5 ms |
| 128 random heights | 21,924 | 2.2 ms |

| Fault | Proofs of all tiles return |
|---|---|
| All nodes killed | With the first call |
| `data/accumulator` deleted on all nodes | 0.35 s after they are active, from their block logs |
| One node restores a snapshot, with `retained_blocks = 10` | 0.42 s after it is active |

Block sync over a retired epoch of 190 blocks downloads none twice, where links repeat nearly all (`blocks_with_a_proof_are_downloaded_once_and_the_others_are_linked`).
The cost per block, about three state writes, was not measured by itself. The storage tests use 2^20 leaves; no real node has run with more than 4,000.

## Limits

- The scan verifies 32 tiles a second, so it finds damage within about 3 hours per year of 80 ms blocks. Until then that node answers `HistoryPruned`, and clients ask another.
- If no peer has a tile of tier 1 or above, its rebuild is one job of the backfill's thread, and reads all the blocks whose tiles are lost too.
- Leaves count only as a whole known subtree. If all tiles and part of the blocks of one are lost everywhere, its remaining retired blocks cannot be imported.

## A set that retires after the checkpoint

A model tester had a client with a checkpoint accept a forged block from before it. The endpoint refused `getBlockProof`, which selects the fallback to the
certificate, and that judged retirement by the checkpoint's validators. A later change can retire an earlier set without retiring the checkpoint's own.
The fallback now judges by the newest validators, and each change evicts the cached headers below the checkpoint: `change_after_the_checkpoint_retires_a_set_before_it`.
