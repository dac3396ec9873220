# Streaming heights

## Problem

A market maker who reprices every 400 ms wants each result before the next reprice. The product confirmed in 443 ms at the median and
698 ms at p99. Tuning could not close that gap: the message pattern alone, with no signatures, execution or disk, took 321 / 456 ms on the
same 100 machines. A height was proposed only after its parent's precommit, so a transaction spent much of its time waiting for a proposal.

## Options

The figures are network floors on 100 machines in four regions, p50 / p99 in ms.

| Option | Floor | Verdict |
|---|---|---|
| Propose after the parent's precommit, as before | 321 / 456 | Above the target before any work is done |
| Propose and prevote early, but precommit only after the parent commits | 287 / 398, at 80 ms blocks | Needs no new safety argument, but leaves 2 ms for all real work |
| **Propose, prevote and precommit early** | 278 / 368 | Chosen |
| The same, with proposers only in the two central regions | 41 ms less | A Byzantine third could hold two thirds of the turns |

Each height stays one Tendermint instance with its own certificate and the same signed bytes, so clients and the old chain need no change.
[protocol.md](../docs/protocol.md#streaming-heights) has the rules, and [model.md](model.md) how they were checked.
Its main cost is memory: a validator executes the children of undecided blocks on a second copy of the state.

## Where the code differs from the first plan

| First plan | Built | Effect |
|---|---|---|
| A running round machine per height | Only that of the next height is started. The others count votes, and `engine/src/consensus/streaming.rs` signs their early votes | Timeouts, nil votes and round changes exist at one height, as before. A machine starts from its early votes by the path that a restart uses |
| The block of a later round moves the run to its region | At first the run continued after a failed round; [now the rotation shifts](cluster-tuning.md#trials) | A schedule depends only on the block one window below, so the proposers in flight are the same on every branch. A region that fails in its run cost one round per height until its validators are skipped |
| Runs of at most 12 | At most 13 | A region of 25 is two runs instead of three, so a rotation changes region 8 times instead of 12. A Byzantine region can censor for 650 ms instead of 600 |
| An idle chain slows to a block per 400 ms | No slowdown | One pacing rule, and no wake-up for the first transaction. An idle chain stores up to 20 certificates a second |
| A window of about 10 | `clamp(ceil(500 ms / interval), 2, 12)` | It follows from the genesis, so a chain at 135 or 400 ms gets 4 or 2, and a validator that lost its disk is silent for 1 to 1.6 s at all three intervals |

## What the review found

A language model that had not written the code read it against the rules. The rules held; the faults were where the old code had assumed one height in flight.

| Fault | Consequence | Fix |
|---|---|---|
| A lock on the parent counted as an own precommit, but `recover vote-log` adopts the locks of others | A fork, confirmed by the model checker | Require the signed precommit |
| A block whose parent lost counted as invalid | Its honest prevoters were quarantined | Only a failed check convicts |
| Votes on a branch that lost to a validator set change stayed in the log | The new epoch began in a late round, and resent votes failed verification | Forget them when the change commits |
| That fix, next to an old block log, also forgot the votes of a later epoch | Lost locks | Forget only if the vote log had not passed the change |
| Bad signatures were excused for 8 heights after a change, but relays forward two windows | Honest relays were quarantined | Count in windows, also for the age of evidence |
| A start dropped the votes below the block log's tip before the handshake | An old vote log beside a current block log went undetected | Compare the answers with the log as it was read |
| A block's delay counted from the first shard of its parent | A slow proposer got the next one skipped | Count from when the parent was complete |
| A proposal for a later round of the following height was dropped | A validator one commit behind missed that round | Defer it |
| A child's certificate counted as lag | A restore at the head of the chain | Use the height that it proves, one window lower |
| The thresholds for absence and complaints allowed for one run | With eight equal regions, two adjacent Byzantine ones got honest validators skipped | Allow for the longest stretch of turns whose regions have at most `f` members |
| A handshake answer had only one proposal | It hid a forgotten one at a lower height, which allowed a second proposal | Answer with one per height |

## What the simulator found

20 of the first 700 seeds failed.

| Seeds | Failure | Cause |
|---|---|---|
| 4 | Stall | A vote at a later height was taken to show that its signer had the block, so its repair requests were ignored |
| 2 | A halt and a stall | Decisions and overlays above the tip outlived a snapshot restore |
| 1 | A vote too soon after a rollback | An early vote was above the bound while the next height was still below it |
| 13 | False alarm | The checker did not know that a new epoch voids the positions of the old one, or that a commit ends the votes of its height |

The black-box check then found that, after a restart of all validators, handshake answers lacked the stored votes. A validator on an old volume
snapshot passed its handshake, saw its own vote later, and stopped signing.

Larger sweeps and `measure` found three more faults.

| Failure | Cause | Fix |
|---|---|---|
| Peers rejected an honest retransmission, in 3 of 12,500 seeds | Votes whose height committed during a slow fsync stayed in the batch, which then exceeded its limit | Keep only undecided heights |
| A start panicked | A lock of a later epoch than the block log had a signer index outside the known set | Use a lock's certificate only in its own epoch |
| With a Byzantine region, 2 of 21 honest validators lost their turns | The previous region sees the first block of a distant run a round trip after its parent. Its complaints and the false ones were a majority | Allow one more link delay when the region changes |

## A slow Byzantine region

A run lasts 0.65 s only if its proposers are on time. With 33 of 100 validators filling a region, `measure` gives a p99 of 3,568 ms for
`late-empty-proposal` and 1,625 ms for `marginal-proposal`, from 10 to 40 s. Each must take one turn before complaints can skip it.
[short-runs.md](short-runs.md) has the fix.

[cluster-tuning.md](cluster-tuning.md) has the runs on 100 machines, after which the default became 80 ms and a failed round began to move the rotation.
