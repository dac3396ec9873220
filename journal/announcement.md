# The announcement and the reconstruction

## Problem

A block of 8,000 transactions is 2 MB, and 99 validators need it within one network delay. They already have nearly all
of it in their mempools. The announcement is on the critical path twice: on the proposer's uplink, and on each
validator's engine thread.

Network figures come from `benches/network.rs`: virtual time, 100 validators, the reference delays, 1 Gbit/s uplinks,
no TCP and no CPU time except signature checks. They are deterministic. CPU figures come from
`benches/reconstruction.rs` on a shared 32-core AMD EPYC virtual machine at a load average of 50-75, so they are noisy.

## Short IDs or full IDs

| IDs | Last ready | Last ready, 30% lagging | Last commit | Proposer upload |
|---|---|---|---|---|
| 8 bytes (chosen) | 79 ms | 85 ms | 191 ms | 2.60 MB |
| 32 bytes (`announce_full_ids`) | 89 ms | 107 ms | 198 ms | 4.08 MB |

Both uploads include 2.04 MB of fragments. Full IDs exceed the goal of 3 MB per block. A narrower
`short_id_keyed_bits` masks the value and keeps the field's size: it exists to force collisions, and a packed encoding
would add code for a setting that nobody deploys.

## Choices made by reasoning, not measurement

- **The short IDs are not authenticated by the block ID.** Any holder can then announce a block that it got from its
  disk or from sync, without storing the proposer's payload. The cost is that a pulled announcement may have false short
  IDs. They degrade to repair by full IDs, and only a peer that was asked may supply an announcement.
- **The proposal signs the payload hash as well as the shard root.** Shards that are not a codeword then fail after
  decoding, with no re-encoding. A subset that does decode to the signed payload is simply right, and the other
  validators pull from those that vote.
- **One code for all groups.** One encoding and one Merkle tree serve every group. Smaller groups get several shards per
  member under one multi-leaf proof. 13 of 25 shards decode; with 12, a code of three shards would have one original and
  triple the upload. A group with one recipient gets no recovery shards.
- **Blocks are keyed by height and ID.** Otherwise a proposer could name the ID of a block of another height, and the
  state for that ID would be dropped at the wrong commit.

## Reconstruction time

From 13 shards to a finished block, including Reed-Solomon decoding and all hashes. Encoding takes 0.34-0.46 ms.

The first version looked up all 8,000 prefixes, then matched all candidates, then hashed all fragments. Against 100,000
pending transactions it took 1.6 ms warm and 2.6 ms cold. Against a million it took up to 8.7 ms, although the index
lookup is O(block). The likely cause, which was not confirmed with hardware counters: the transactions lie on 8,000
different pages, more than the TLB holds, so every pass misses again. The second version runs all passes on 4 fragments
(256 transactions) at a time. Alternating runs against a million pending, in ms:

| Version | Warm | Cold (256 MB written before each iteration) |
|---|---|---|
| Whole block per pass | 5.8, 3.3, 6.2 | 8.0, 5.5, 7.2 |
| 4 fragments per pass (chosen) | 2.2, 4.2, 3.1 | 4.2, 4.9, 4.6 |

The cold case improved in all three pairs and the warm case in two. The goal of 2-3 ms is not met for a cold million on
this machine. Other batch sizes and huge pages have not been tried.
