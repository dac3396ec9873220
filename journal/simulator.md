# Deterministic simulator

## Problem

The promises must hold under combinations of faults that real processes reach too rarely and cannot replay. The
goal was 100,000 seeds in ten minutes on 24 cores, so at most about 100 ms per seed, with the production code.

## Decisions

All times are from a shared 32-core machine at a load average of 40 to 70, and vary by a factor of two or more.
The options that were not chosen were not built, so they have no numbers.

| Choice | Alternative | Reason |
|---|---|---|
| Real signatures; one verifier and one transaction cache for all nodes; one decoding per broadcast | A fake signature scheme | It needs no switch in shipped code, and forged messages stay meaningful. Each signature is verified about once instead of once per node |
| A checker that runs after every event | The history checker of `workload`, at the end | A violation stops at its cause, and the durability and lock checks need the order of events. The history checker would also verify every certificate again |
| Each seed samples 10 to 50% of the fault kinds | All kinds in every seed | With all kinds the chain rarely moves. Even with sampling a run averages only 18 to 20 blocks |
| The validator count is the minimum of three draws | Uniform | Messages grow with the square of the count |
| An old vote log is excused only if some quorum of peers held none of its lost votes | Excuse every rollback | Excusing all would hide a missing handshake |

Cost per seed and thread: 50 to 105 ms at 4 to 16 validators, about 4 s at 100 (20 seeds), and 185 s at 400 (one
seed). At 400 the profile is flat and led by the B-tree lookups of the vote tallies.

## Bugs found

**A valid block of which no copy survives stalled the chain for good** (10 of the first 500 seeds failed with a
stall; the one traced had this cause, and the fix cleared all). A prevote does not wait for the fsync of the body.
All prevoters crashed, restarted and repeated their prevotes, which formed a certificate. Every later proposer
waited for that block, and rounds grew without end. Making the prevote wait for the fsync would add 2 ms to every
block. Instead a proposer falls back to a new block after half of the propose timeout. That alone leaves a
validator with an older lock prevoting nil forever, so a later prevote quorum for another block now releases a lock.

**A node voted before its restored snapshot was durable** (1 of 12,000 seeds). After a power loss it started at
height 0 with a vote at height 16 in its log. The handshake's bounds assume that a voter has durably committed the
parent. The checkpoint worker now reports the restored checkpoint, and voting waits for it.

## What failed

- The first fault mix restored 6 snapshots in 500 seeds. Faults that strike any node stop the chain, so nobody
  falls behind, and retention keeps 120 s of blocks. A fixed set of victims, jumps of all clocks and small segments
  raised that to 271 in 3,000 seeds; a mix of only those kinds gives 1,664 in 4,000.
- The durability check once raised a false alarm. A process fsynced a body, wrote its precommit and failed before
  sending it. Its successor sent that precommit, and the checker knew only the successor's fsyncs. It now also
  counts the bodies that the start read from the disk.
- Seed 24479 reported an equivocation that the protocol names as a limit. Validator 0 prevoted in round 1 of height 5 at
  6.76 s, all nodes lost power at 6.80 s and again at 9.28 s, and its disk was rolled back to height 4. No peer held the vote, all five
  answers were empty, and it prevoted nil at 13.84 s. Its start at 13.26 s had correctly recorded no witness. But a bit flip at
  13.46 s, which left the process running, replaced that record with an empty one, and only a start fills it. New damage now keeps the
  record, and only delays the recovery until the next start. The rule is unchanged: a process is excused exactly if it would have
  been without the flip.
- Seed 32634 reported a precommit before the fsync of its body. Node 0 had fsynced the body of height 56 and then the precommit,
  and crashed before sending it. A flipped bit cut its block log to height 39, so the start did not read that body. It caught up and sent
  the logged precommit, which is no different from having sent it before the crash. The check now accepts exactly that vote: found by
  the start on a damaged disk, with a body that an earlier process had fsynced. New precommits and undamaged nodes are checked as before.
- The tests of those two cases first pinned their seeds. A change of the receipt format altered every hash and with it both
  schedules. Scripts now inject each fault when the nodes are in the required state, and assert that the case occurred. They reach it
  in all of 150 seeds, of which the tests run 8. With the two corrections reverted, they report the original violations.
- A missing lock rule is checked directly on the votes, because a fork would need several further rare events.
  Even so only 4 of 300 unrestricted seeds report it. A missing handshake shows in 10 of 300, a kept overlay in 52,
  an ignored minimum height in 74, the fork of too many Twins in 77, and a vote before its fsync in all.
