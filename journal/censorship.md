# Censors, and the framing of honest proposers

## Problem

A proposer drew a complaint only if it omitted twice as much as it included, for 150 ms. One that omitted only the cancels, or listed them last, kept its turns. The same rules let
Byzantine validators get honest proposers skipped, which was known from reading the code. Three new behaviours showed it:

| Simulated, 5 of 16; random, regional placement | Honest skipped before (80 ms) | p99 | After (40 ms) | p99 |
|---|---|---|---|---|
| `private-gossip`: only the target has some transactions, and peers promise repairs that never come | 4, 4 | 921, 1,031 | 0, 0 | 530, 540 |
| `hidden-gossip`: only the target lacks them | 3, 3 | 381, 393 | 0, 0 | 353, 359 |
| `selective-repair`: only the next proposer's group lacks part of the parent | 2, 5 | 792, 1,105 | 0, 0 | 444, 482 |

The block interval and the gossip schedule changed between the columns, and the changes below were measured only together.

## Decisions

- **Omissions by origin.** An honest block has a prefix of each origin's gossip, so a gap in it is evidence without any waiting time. The `f` worst and `f` best origins are dropped, so origins can neither
  frame a proposer nor shelter one. Priority transactions have their own count, which includes those listed too late.
- **A gap counts only if the batch could have arrived.** A Byzantine origin could otherwise hand the proposer an early copy from an honest origin's next batch. Each validator reports its round trips for that.
  The block time is not used, because a censor could backdate it.
- **Escalation of a small repair.** A false promise cost 250 ms, and two in a row failed the round. After 30 ms a validator now also asks the proposer and three other groups.
- **Announcement and repair are judged apart.** The repair is allowed one round trip to the proposer, which an origin can force on it. A moderately late block needs a repetition, because its parent can cause one.
- **Complaints end at a separate phase for each validator,** so that those which fail again do not do so in adjacent turns. A proposal that never completes draws one too: with 16 validators
  the record's own suspension lasts 15 s, and `withheld-bodies` failed 11 rounds in 40 s.
- **A threshold of `2 f + 1` in small sets,** 11 instead of about 20 with 16 validators.

## Results

Real processes on one 32-core EPYC machine at 20,000 tx/s, with delays but no loss. Each figure is one run. Two of eight validators misbehave; 898 cancels each precede a taker by 20 ms, from 3 s to 12 s of load.

| Behaviour | Cancel won before | After | Control after: the taker is first |
|---|---|---|---|
| None | | 99.2% | 69% |
| `omitted-cancels` | 83.1% | 98.2% | 65% |
| `inverted-priority` | 83.2% | 98.4% | 61% |
| `marginal-proposal` | 97.0% | 98.2% | 65% |

The 0.8% without faults was not traced. With 5 of 16, from 10 s to 20 s of load, the p99 was 362 for `censoring-proposal`, 389 if it fills a region, 557 for `repeated-repair` and 520 for `mixed`, with
everything confirmed. Those validators misbehave from their start, so they had a few seconds more to be skipped.

The costliest of 59 behaviours in the simulator, with 16 validators, 40 ms and one seed, as the worse p99 of two placements from 10 s to 30 s:

| Behaviour | p99 | Why |
|---|---|---|
| `corrupting-relay` | 1,135 | Not traced. One to three honest validators were skipped in three seeds; before, two at 1,350 |
| `censoring-proposal`, `late-empty-proposal` | 1,072, 1,068 | Probably adjacent turns before the skip |
| `late-rival`, `forged-signature` | 815, 803 | Nine failed rounds, and a quorum without the quarantined |
| `repeated-repair`, `inconsistent-fragments` | 766, 741 | Repairs within the allowance |
| All others | At most 665 | |

With 100 validators the same window has 1,132 and 1,815 for `censoring-proposal` (992 and 1,148 before, with runs of two turns instead of five), because each of the 33 spoils one turn.
`marginal-proposal` has 677 and 649, with 31 and 33 skipped (779 and 742, with 19 and 4).

With 400 ms blocks of 2 MB and 16 processes, the propose-to-commit p99 was 261, 246 with `gossip-lag`, and 393 with `short-id-collisions`. The last was not profiled.

**On 100 machines the target is missed.** With 33 running `censoring-proposal` at 20,000 tx/s, the p99 was 1,827 over 50 s, 0.28% were refused or expired, and the cancel won 89% of the races. Most censors were skipped after one turn,
but 9 blocks in 100 stayed without client transactions, while three to eight honest validators per rotation proposed none. The election skips at most `f`, so those, on hosts that were short of CPU time, probably
displaced censors. Ranking complaints by their severity was not tried.

## Cost

A proposer that serves its private transactions promptly cannot be told from a framed one, and keeps its turns: `repeated-repair` had 548 and 754 when all five were skipped. An empty block of 40 ms omits nothing overdue.
Each commit looks up 512 transactions instead of 64; that CPU time was not measured.

## What failed

- **Judging every block below half of the own work limit.** In a fivefold overload, equal validators had limits from 8,500 to 22,600. Honest ones drew complaints, and the goodput fell from 7,961 to 6,345 tx/s. It is now a quarter.
- **Judging the priority transactions of every block, however full.** It blames the censor of `block_that_omits_cancels_is_blamed_although_it_is_a_third_full`. But a full honest block also leaves out cancels, probably those that
  wait behind their signers' orders. Despite the [comparison with the median](bug-load-causes-omissions.md), the complaints among honest validators rose from 8 to 64 in the runs of `fivefold_overload_keeps_the_goodput`, and from 2 to 10 with bursts and an outage.
- **Escalating the rest of a large deficit.** The part from the farthest holder always came from the proposer. It now waits 250 ms more.
- **Escalating up to 512 transactions after 280 or 170 ms.** Four or two rounds still failed, four honest validators were skipped, and at 170 ms a shared miss crossed regions eight times.
- **The processing time included the wait for the parent's repair.** `private-gossip` got three validators skipped as slow.

## What no complaint rule can do

Each of these expected failures asks an observer to tell two runs apart in which it receives the same messages.

| Test | The proposer is Byzantine | The proposer is honest |
|---|---|---|
| `block_that_omits_the_cancels_of_one_origin_is_blamed` | It omits the cancels of one origin | That origin is Byzantine, and has sent it a batch without them |
| `proposers_that_force_a_repair_of_each_block_are_skipped` | It includes private transactions, and serves them promptly | A Byzantine origin has given them only to it, as in `private-gossip` |

A rule that blames the first column lets each Byzantine origin get an honest proposer skipped. Those then fill the `f` positions of the election, and shelter every real censor. Telling the runs apart needs evidence that the protocol
lacks: a proposal would have to carry the signed batches from which it was selected, so that an origin's two versions, or a transaction without an origin, become proofs. That is a new protocol, and was not built.

`large_private_gossip_gets_no_honest_proposer_skipped` is the reverse case, and is open. A proposer's upload is limited, so a large private set must come from the fragment holders, and Byzantine holders make that as slow as a proposer that withholds it.
Excusing slow repairs would excuse that proposer too. A larger repair budget only moves the threshold, and a cap on transactions that other proposers have passed over does not cover a burst just before the turn. Neither was built, and [an earlier request to the proposer](bug-honest-proposer-skipped.md) was withdrawn.
