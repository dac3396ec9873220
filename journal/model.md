# Checking the additions to Tendermint

**Problem.** Early proposals, the result hash and the start-up handshake are not in the paper, so its
proofs do not cover them. Their failures need two or three rare faults in one order, which random
simulation is unlikely to draw. Times are from a shared, heavily loaded virtual machine.

## Three flaws with one height in flight

I found each by redoing the safety argument against the code before writing the model. The model then
confirmed it as a counterexample, and shows the fix to hold. Each has a regression test in
`crates/engine/tests/signing_guard`, which fails when the fix is taken out.

**1. A node that had lost data answered challenges.** The bound `m + 2` assumes that an honest signer of
`h - 1` answers with at least `h - 2`. A peer with an empty disk, or an intact vote log and a damaged block
log, answered with less, even while it knew that. A second validator that lost its disk then got a low `m`
and voted twice at one height; with one liar that can fork. That is more than `f` faults, but the design
promised a stall for lost logs. Fix: a node answers only if it cannot have voted above its highest
certificate plus one. This costs no liveness, since such a node cannot vote at the next height either, and
a quorum that can vote can complete every handshake.

**2. A noticed rollback could be forgotten.** A node with an old disk counted itself, later saw one of its
own old votes at height `g`, stopped, and persisted the bound `g + 2`. A liar chooses `g`. The next start
found a consistent log, counted itself again and voted at `g + 3`, where it had voted before. A rollback
revealed during the handshake was held only in memory. Fix: persist `is_rolled_back`. Only answers from a
quorum of others set bounds and clear it.

**3. Non-determinism could certify two results.** The lock named only the block. A restart executes the
block again, so a validator could precommit `(A, r)` in round 0 and `(A, r')` in round 1. One client sees a
certificate for `r` and the chain continues from `r'`. This needs no liar. Fix: the vote log keeps the locked
decision, and the signer refuses another result for that block. The cost: if more than `f` validators sign
a wrong result, a repaired binary no longer ends the stall. I chose that over a wrong confirmation, because
in that case a certificate for the wrong result may exist. There is no operator tool for it.

## Suspicions that were not flaws

| Case | Why it holds |
|---|---|
| An early proposal after a rollback | It waits for the commit of `h - 1` like a vote at `h`, so `m + 3` is enough, and `m + 2` is not |
| A vote at `h` after syncing `h - 1` | The argument uses the signers of the certificate, not the voter |
| An answer from an intact peer in its own handshake | Its certificate is durable. Refusing would deadlock a restart of all validators |
| All validators restart with torn tails | A frame that tore before its fsync was never sent. Treating it as damage bounds everyone and stalls the chain |
| A later prevote quorum releases a lock | Safe in the model. Two blocks cannot show the rule at all, so the model has three |
| A synced last frame is damaged and no peer reveals it | It does fork next to a liar. It cannot be told from a torn tail, and remains a stated limit |
| A bounded validator is needed for the quorum | The chain stalls until the missing validator returns. A stated limit |

## Making the search finish

| Recovery model | 2 heights, 1 disk fault | 3 heights, 1 fault | 4 heights, 2 faults |
|---|---|---|---|
| Every validator has a handshake phase and an unsynced commit; symmetry | 470,062 states | Stopped after 8 s | Not tried |
| Handshake only after a known rollback, commits durable on receipt | Not measured | 4,886 | 382,896 |

The two reductions were made together, so I have no figure for each. The first is an over-approximation: a
node that may resume without any answer covers every form of self-counting. The rounds model keeps one
global round, since no step reads a later round. Stateright's own symmetry reduction is not used, because its search is
not breadth-first. With 8 threads the counterexamples differed between runs and carried unrelated steps, so
one thread searches.

## Several heights in flight

Votes on a block whose parent is undecided made the model of early proposals obsolete, and turned the bounds `m + 2`
and `m + 3` into `m + 2W`. The recovery model now takes `W` as a parameter; with `W` = 1 it has exactly the 382,896
states that it had before. The new streaming model found no flaw in the voting rules as designed. Reading the code
against them found two cases that the rules had left out, and both are now variants with a counterexample.

**An adopted lock is not a precommit.** The code took a lock on the parent as proof of an own precommit. A rebuilt
vote log holds the locks of others, and its validator may have prevoted a conflicting block in a later round. It then
helps to certify the child, and that later quorum releases the lock. The model forks in 12 steps. The rule needs the
validator's own signed precommit.

**A validator set change can replace a branch.** The votes of the discarded branch are then at heights of the new
epoch, with signatures of the old one, and must be dropped when the change commits. My first proposal was to drop
every vote that does not verify under the latest known epoch. That is wrong: next to an old block log it drops the
votes and locks of a later epoch. The model has no old block logs across epochs and missed it; a second reading found it.

| Choice | Alternatives | Why |
|---|---|---|
| Each test names a small tree of blocks, and all steps interleave | Run one height to its end before the next. Not built | That covers any number of heights, but discards the parent's locks, which the progress check needs |
| Progress is an invariant: from each state, restart all validators and run one synchronous round per height | Stateright's `eventually`. Not built | It has no fairness, and the faulty validator's signatures would hide every stall |
| Four rounds are ordered in the quick run | Any order: 6,165,884 states and 132 s, against 491,016 and 7 s | The fork after a parent precommit of another round needs four rounds, and the ordered search still finds it |
| The state's hash ignores the order of the validators | Sorting them in `next_state` renames them in counterexamples, so weakened variants ran without symmetry | The same state counts, and readable counterexamples several times faster: 0.85 s against 6.0 s for forgotten descendants |

The complaint model shows only the reference layout. The tests of the election cover layouts with small adjacent regions.

## The differential test

Ending a schedule at its first deliberate difference would have compared little: the nil-quorum shortcut
alone occurs in 59% of schedules. Giving the slower machine the input that the rule replaces keeps 94% compared
to the end. 200,000 schedules found no bug in `RoundMachine`, but six differences were missing from the
table in `docs/protocol.md`. Five came from reading both machines. The test found the sixth: with 6
validators Jonquil skips a round on 2 votes, and Malachite on 3.

Schedules with only per-message delays never produced two of the differences; outages of several rounds
did. Malachite does not precommit on a proposal whose `valid_round` equals its round, even after a prevote
quorum, so the schedules omit that malformed proposal.

I made 14 one-line mutations of the machine and the tally. The test caught 12. One survivor accepted timeouts
of earlier rounds, which the schedules never sent; they do now, and it is caught. The other drops a
condition that is redundant without a restart. The signing guard's tests caught 7 of 7 mutations.
