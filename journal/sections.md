# Sections: proposals without a parent

**Status: specified and model-checked. No node runs these rules.** This page is the specification for the engine. The corrections from [its review](#the-review-of-this-page) are only reasoned, and have had no review of their own.

## Problem

On 100 machines the highest p99 of any 10 s is 459 ms without faults, 1,548 when a region freezes, 2,441 when a third is killed, and 1,319 when a third
censors ([table](where-the-time-goes.md)). A proposal needs its parent, so lateness adds up, and failed proposers cost their timeouts in turn. The fee check also
lies between two proposals, and about 1,450 lines of reputation guess who is at fault.

## Rules

They replace the first round of a height. Later rounds remain those of [the protocol](../docs/protocol.md). A *position* is `(epoch, height, round)`.
The *tip round* is the round that a child of a validator's committed tip inherits. Rounds never fall along a chain, so the tip round is at most the first round of every undecided height.
An *empty block* is one that is derived from `empty`. A section without transactions gives an ordinary block.

1. **Start.** A chain parameter enables sections, and another sets `W`, by default 24 at 40 ms. Both change only with an epoch. `MAX_HEIGHT_WINDOW` becomes 32, also for handshake answers and rebuilt vote logs.
2. **Schedule.** Consecutive heights rotate through the regions, in proportion to their sizes, and each validator has one turn per rotation. The proposer of `(h, r)` follows from
   the suspensions in block `h - W`, or in the first block of round `r` if that is higher. Everyone who votes at that position has committed both. The first `W` heights of an epoch have no suspensions. Suspended turns and later rounds are assigned as today.
   The *slots* follow from the median time of the last `W` committed blocks that are not empty, each shifted by its distance in heights, so that neither an empty block nor one section moves them.
3. **Section.** At its slot, the proposer signs the position with its tip round, a time, the ordered transaction IDs, the fragment hashes and the metadata: the certificate
   of `h - W`, requests of rule 12, and any change. It names no parent. The vote log treats it as the proposal of that position. A proposer that is late by over half of
   the *margin* sends nothing. Lateness counts from the latest of the slot, the entry into the window, the change of the tip round and the end of the handshake.
4. **Propagation** is today's, but the announcement goes directly to every validator, and Reed-Solomon shards of the *fragments* follow it, within a byte budget.
   A proposer lists only as much gossip that no other group has confirmed as those shards cover, so that private gossip cannot make an honest section late.
5. **Prevote.** In the first round, a validator prevotes only a section, `empty` or nil, and always **in its tip round**. That is its one prevote of the position. It needs no lower height,
   so it may prevote anywhere in its window. It prevotes a section once it holds all of it, and has checked the hashes, every signature, the metadata, and twice the limits of a block.
   - It waits while the time is more than 3 s ahead.
   - If both that time and the time of its tip are more than 3 s old, it also needs `f + 1` prevotes for the section.
   - After its own timeout it also needs one prevote for the section. A prevote makes it fetch a section that it lacks.
6. **Timeout.** A validator that has not prevoted by the deadline signs a timeout for the position, also if the section is invalid. A timeout binds nothing, and is not fsynced.
   - The deadline is the slot plus the delay from the proposer, or a round trip after the height entered the window or the tip round changed, whichever is later, plus the margin.
   - The margin is 60 ms plus today's allowance for slow disks. It doubles after each rotation in which more than `f` distinct proposers had an empty block, and otherwise halves, down to that default. Blocks record the exponent.
   - If the announcement arrived in time and a repair is pending, the deadline moves once by a round trip to the proposer.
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
12. **Suspension.** An empty block or a failed first round suspends its proposer for `4 W` heights, and then until a section carries its request, which signs the epoch and a later committed height.
    - A first round has failed if the block was built in a later round, **or its commit certificate has a later round than the block.** Any section may carry that certificate. No round counts whose parent ends a run of `W` empty blocks.
    - Each further failed round doubles the time, up to `600 W`, which two sections of one position give at once.
    - Beyond `f` suspensions, the one with the lowest end height is lifted. One that awaits a request has its end height in the past.

### The derived block

It is an ordinary block: executed alone under the ordinary rules, it gives the same result, so followers, sync and clients need no section.

1. It has the parent's round, the scheduled proposer, and the later of the section's time and 1 µs after the parent's. An empty block has no transaction, certificate or change.
2. Repeats, replays and transactions outside their window are dropped, and so are invalid requests.
3. Each signer's transactions are sorted by `valid_from` within the positions that they occupy. Blocked transactions are dropped.
4. A stable sort lists first each signer's leading priority transactions, then what remains up to its last one, then the rest. Within the second class, signers without an order that can take come first.
5. The list is cut at the limits of a block. The metadata states the cost at this point, because the work limits follow from it. Any block is valid only if the cost of its body is at most the stated one, and that is within the limit.
6. Execution decides each fee at its transaction's position. An unpaid transaction leaves no effect, also on the transaction index, the work budget, the history links and the cancel floors, and is dropped with the successors that it blocks. A [dependent](../docs/gossip.md#dependents) waits for its
   successor, executes directly before it, and stays only if that pays.
7. The block ID is computed last.

### Selection

This is policy, and no rule of validity. A proposer lists what it holds, except what it has seen in a lower section of its round. It repeats, with every pending transaction of the session above its floor:

- a priority transaction, until a derived block with a section certificate has it, because a section can list it without its predecessor;
- any transaction that an empty section or a derivation has lost, likewise.

A receiver keeps a transaction until it commits or expires. An unpaid one is listed again only after its payer's balance has risen, and counts against its origin's share.
That wait does not apply to a skip, a dependent, or a removal that passes admission's trial on the new state, which a section can list so that it is unpaid.
The fee audit of gossip remains, and a proposer lists nothing that fails it, because the cut precedes the fees.

## Why it holds

- **Safety.** A position has at most one prevote certificate, of whatever kind. So a parent has at most one first-round child, which is all that [the proof](../docs/protocol.md#safety) needs from prevotes. Timeouts authorize no precommit.
- **No round is spent on a lost branch.** A section prevote is never above the first round of its height.
- **Liveness.** Later rounds are Tendermint's, and one follows at most `W` empty blocks. The margin grows until honest sections arrive in time. A lock can always be verified, by rule 9.
- **A first round fails only with a proof,** while the tip is under 3 s old: either every honest validator times out, or one has prevoted, and the others fetch that section. That assumes a fetch within 2 s, and clocks that agree on a future time.
- **A proof needs `f + 1` honest validators** that lacked the section at their deadline. A partition or a power loss can also suspend an honest proposer, for `4 W` heights.

## Model

`crates/model` has the rules of votes and locks as an option of the `streaming` model, so its restarts, lock adoption, epochs and progress check apply. That check loses every section without a lock,
and makes every new one late. `section_timeouts` has rules 5 to 7 at one height. Both have three honest validators and a faulty one, and search exhaustively: 6,000 to 635,000 states in each of 15 configurations.

| Seeded defect | Outcome | Steps |
|---|---|---|
| Any number of empty blocks | A run above the limit | 14 |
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

The models have no time, transactions, schedule or suspensions. Rules 2 to 4 and 12, the margin, the derivation and the selection are only reasoned. Further limits:

- The limit on empty runs holds by construction. The model shows that it costs no safety or progress, and says nothing about transactions.
- The progress check assumes that lower rounds time out, so it does not check rule 11 or the nil prevote of rule 8.
- `section_timeouts` has no future times, no proofs by two sections and no failed fetch. It accepts a failed round that has a proof.
- A rebuilt vote log must cover every prevote of its key, as today. Otherwise two locks of one round stall the height, without a fork.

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

### The review of this page

A second model attacked the first version of this page. It found no fork, double vote or stall through a lock, but these flaws:

| Flaw | Correction |
|---|---|
| If all honest sections are late, one Byzantine section without transactions ends each run of empty blocks, so nothing ever commits | The margin grows (rule 6) |
| A proposer divides the prevotes, and reveals its certificate after the round has failed. Its block is re-proposed, so it is never suspended | The round of the commit certificate counts (rule 12) |
| 500 KB of private gossip make an honest proposer fail a round, and `f` such long suspensions lift all Byzantine ones | Shards of the fragments (rule 4), and a short first suspension |
| After a failed round, the next 23 proposers count as late | Rule 3 |
| A section lists a cancel so that it is unpaid, and nobody lists it again | The selection |
| A dropped transaction changes the index in later fills; a later round can understate the cost; a taker of another session demotes a cancel | Steps 3, 5 and 6 of the derivation |
| Empty blocks move the slots: 4 to 20 of 268 honest turns were lost in a script with 33 silent proposers | Rule 2 |

## Open until an engine measures it

- Consecutive proposers are in different regions, and have not seen each other's sections. By estimate a transaction is listed about twice, and a cancel three to five times. Near capacity, a proposer may have to list only its region's origins.
- Rule 4 needs a cheap signal that another group has a gossip batch, and its shards cannot cover a section at high rates.
- The longer deadline for a repair lets a Byzantine proposer delay its height by a round trip without a proof. Such delays overlap, and do not add up.
- A proposer can divide the prevotes between its section and `empty`, which fails a round once per suspension: 2,960 ms in the latency model with 33 of them, which had the long suspension at once.
