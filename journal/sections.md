# Sections: proposals without a parent

**Status: specified and model-checked. No node runs these rules.** This page is the specification for the engine.

## Problem

On 100 machines the highest p99 of any 10 s is 459 ms without faults, 1,548 when a region freezes, 2,441 when a third is killed, and 1,319 when a third
censors ([table](where-the-time-goes.md)). A proposal needs its parent, so lateness adds up, and failed proposers cost their timeouts in turn. The fee check also
lies between two proposals, and about 1,450 lines of reputation guess who is at fault.

## Rules

They replace the first round of a height. Later rounds remain those of [the protocol](../docs/protocol.md). A *position* is `(epoch, height, round)`.
The *tip round* is the round that a child of a validator's committed tip inherits. Rounds never fall along a chain, so the tip round is at most the first round of every undecided height.

1. **Start.** A chain parameter enables sections, and another sets `W`, by default 24 at 40 ms. Both change only with an epoch.
2. **Schedule.** Consecutive heights rotate through the regions, in proportion to their sizes, and each validator has one turn per rotation. The proposer of `(h, r)` follows from
   the suspensions in block `h - W`, or in the first block of round `r` if that is higher. Everyone who votes at that position has committed both.
3. **Section.** At its slot, the proposer signs the position with its tip round, a time, the ordered transaction IDs, the fragment hashes and the metadata: the certificate
   of `h - W`, requests of rule 12, and any change. It names no parent. The vote log treats it as the proposal of that position. A proposer that is late by over half of
   the *margin*, from its slot or from when the height entered its window, sends nothing.
4. **Propagation** is today's, but the announcement goes directly to every validator. Shards have a byte budget.
5. **Prevote.** In the first round, a validator prevotes only a section, `empty` or nil, and always **in its tip round**. That is its one prevote of the position. It needs no lower height,
   so it may prevote anywhere in its window. It prevotes a section once it holds all of it, and has checked the hashes, every signature, the metadata, and twice the limits of a block.
   - It waits while the time is more than 3 s ahead.
   - If both that time and the time of its tip are more than 3 s old, it also needs `f + 1` prevotes for the section.
   - After its own timeout it also needs one prevote for the section. A prevote makes it fetch a section that it lacks.
6. **Timeout.** A validator that has not prevoted by the deadline signs a timeout for the position, also if the section is invalid. A timeout binds nothing, and is not fsynced.
   - The deadline is the slot plus the delay from the proposer, or a round trip after the height entered the window or the tip round changed, whichever is later, plus the margin.
   - The margin is 60 ms plus today's allowance for slow disks.
   - If the announcement arrived in time and a repair is pending, the deadline moves once by a round trip to the proposer. Otherwise Byzantine origins could empty an honest section with private gossip.
7. **Empty.** A *proof* is a quorum of timeouts, or two sections of one position. A validator that has a proof and has not prevoted prevotes `empty`. Peers get a proof like any certificate that they lack.
8. **Derivation.** A quorum of equal prevotes for a section or for `empty` is a *section certificate*. Under a parent, it is the first-round prevote certificate of the one block that the
   next heading derives, if the parent is of the same epoch and round, has no change, and does not end a run of `W` empty blocks. Under any other parent it is
   no certificate. At the next height, a validator whose tip ends such a run prevotes nil at once, and takes a section certificate as a quorum of nil prevotes.
9. **Precommit.** It is unchanged: the block ID and the result, and above the next height only after the own precommit for the parent in the same round. The validator first fsyncs
   the block **and what rebuilds the section from it**: the order, the metadata, and the dropped transactions. It serves both until the height commits.
   It executes `h` only once `h - 1` has its section certificate or is committed, so an unexpected `empty` wastes one execution.
10. **Locks.** A voter checks a re-proposal that rests on a section certificate by repeating the derivation. Only a certificate of a **later** round than a lock overrides it.
11. **Failed round.** At the next height, the vote timeouts of the first round start only with a proof, or 2 s after its deadline, when a validator that has not prevoted prevotes nil.
    Later rounds have no early votes above them. Once a block of a new round commits, the tip round rises, and the heights above start again with new sections.
12. **Suspension.** An empty block suspends its proposer for `4 W` heights, and then until a section carries its request, which signs the epoch and a later committed height. A block
    that was built in a later round suspends the first proposer for `600 W` heights, unless the parent ends a run of `W` empty blocks. Beyond `f` suspensions, the one that ends first is lifted.

### The derived block

It is an ordinary block: executed alone under the ordinary rules, it gives the same result, so followers, sync and clients need no section.

1. It has the parent's round, the scheduled proposer, and the later of the section's time and 1 µs after the parent's. An empty block has no transaction, certificate or change.
2. Repeats, replays and transactions outside their window are dropped, and so are invalid requests.
3. Each session is sorted by `valid_from` within the positions that it occupies. Blocked transactions are dropped.
4. A stable sort lists first each signer's leading priority transactions, then what remains up to its last one, then the rest. Within the second class, signers without an order that can take come first.
5. The list is cut at the limits of a block. The metadata states the cost at this point, because the work limits follow from it.
6. Execution decides each fee at its transaction's position. An unpaid transaction leaves no effect, and is dropped with the successors that it blocks. A [dependent](../docs/gossip.md#dependents) waits for its
   successor, executes directly before it, and stays only if that pays.
7. The block ID is computed last.

### Selection

This is policy, and no rule of validity. A proposer lists what it holds, except what it has seen in a lower section of its round. It repeats, with the whole pending suffix of the session:

- a priority transaction, until a block of its branch has it, because a section can list it without its predecessor;
- any transaction that an empty section or a derivation has lost, likewise.

A receiver keeps a transaction until it commits or expires. An unpaid one is listed again only after its payer's balance has risen, and counts against its origin's share.

## Why it holds

- **Safety.** A position has at most one prevote certificate, of whatever kind. So a parent has at most one first-round child, which is all that [the proof](../docs/protocol.md#safety) needs from prevotes. Timeouts authorize no precommit.
- **No round is spent on a lost branch.** A section prevote is never above the first round of its height.
- **Liveness.** Later rounds are Tendermint's, and one follows at most `W` empty blocks. A lock can always be verified, by rule 9.
- **A first round fails only with a proof,** while the tip is under 3 s old: either every honest validator times out, or one has prevoted, and the others fetch that section.
- **No false suspension.** A proof needs `f + 1` honest validators that lacked the section at their deadline.

## Model

`crates/model` has the rules of votes and locks as an option of the `streaming` model, so its restarts, lock adoption, epochs and progress check apply. That check loses every section without a lock,
and makes every new one late. `section_timeouts` has rules 5 to 7 at one height. Both have three honest validators and a faulty one, and search exhaustively: 6,000 to 635,000 states in each of 15 configurations.

| Seeded defect | Outcome | Steps |
|---|---|---|
| Any number of empty blocks | No transaction commits | 14 |
| A section prevote has no position, and sections start within an epoch (*) | Fork | 10 |
| It has no position, and a later prevote erases it in the log (*) | Fork | 10 |
| It has no position | After a power loss, each height fails a round | 6 |
| A certificate counts under a parent of any round | Stall; fork (*) | 14; 16 |
| The lock omits the section | Stall | 5 |
| A certificate of the lock's own round overrides it, and execution is nondeterministic | Fork | 8 |
| A block is derived on an undecided change | Fork | 20 |
| A child is precommitted after only the certificate of its parent | Fork | 10 |
| The lower bound of the time ignores the tip; an invalid section gets no timeout; a timeout binds | A round fails without a proof | 9; 6; 9 |
| The time has no lower bound | A block is backdated after a stall | 5 |
| A validator that has prevoted joins `f + 1` timeouts | A proof against a punctual proposer | 8 |

(*) With today's rule that a certificate of the lock's own round overrides it.

The models have no time, transactions, schedule or suspensions. Rules 2 to 4 and 12, the derivation and the selection are only reasoned.

## Options

A latency model without CPU queues or bandwidth gave these worst windows, in ms. They exclude the fixes above and the cost of repeats.

| | Today | Attested batches | Standby proposer | Central proposers | **One section** | A section per region |
|---|---|---|---|---|---|---|
| Healthy | 391 to 404 | 391 | 391 | 364 | 353 | 313 |
| A region is frozen | 1,260 | 1,260 | 814 | 1,183 | 864 | 863 |
| 33 censor | 2,160 | 1,140 | 984 | 3,180 | 507 | 430 |
| 33 never propose | 2,095 | 2,095 | 2,134 | 4,008 | 540 | 496 |

A section per region needs a grouping of regions and competing metadata, and three Byzantine regions of one validator would own three quarters of each block.

### What earlier drafts had wrong

A model's review of the first draft found nine flaws, which the rules above correct. Writing the model changed four of its corrections:

| Earlier rule | Problem | Now |
|---|---|---|
| Prevote in the round that the branch's last block passes on | That block can lose to one of a lower round. Its children's prevotes have then spent a later round, so an honest proposer's first round fails, and it is suspended | The tip round. After a failed round, the next sections wait for the commit, about 200 ms. The later round's block already has the pending transactions |
| One section per height, whatever the round | After a failed round its time and content are stale, and a rebuilt vote log needs a new bound | One per position, like a proposal |
| No lower bound on the time | After a stall, a Byzantine proposer could trade at a time before the makers' deadlines, with later knowledge | The bound applies only while the tip is old too |
| Locks as today | The block ID now depends on execution. With nondeterministic execution one certificate stands for two blocks, and the chain would fork where it stalls today | Rule 10 |

## Open until an engine measures it

- Consecutive proposers are in different regions, and have not seen each other's sections. By estimate a transaction is listed about twice, and a cancel three to five times. Near capacity, a proposer may have to list only its region's origins.
- Validators that are always 60 to 170 ms late would empty most sections, and make a run of `W` only seldom. The margin may have to follow the median lateness.
- The longer deadline for a repair lets a Byzantine proposer delay its height by a round trip without a proof. Such delays overlap, and do not add up.
- A proposer can divide the prevotes between its section and `empty`, which fails a round once per suspension: 2,960 ms in the latency model with 33 of them.
