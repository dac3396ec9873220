# Slow proposers and other costly liars

## Problem

With 33 of 100 validators lying, the goal is a confirmation p99 of at most 1.5 s. A proposer that was late
or empty but failed no round kept its turn, and liars with consecutive turns added their costs up.

## Options

| Option | Verdict |
|---|---|
| Prevote nil on a block that omits long-pending transactions | Not built. With 33 liars withholding votes, one mistaken honest nil fails a round, and liars can cause the mistake by gossiping to one voter |
| A tighter propose timeout | Not built. Proposals near the timeout split the prevotes, and such rounds were the costliest: gaps of about 1 s |
| Reputation from block times and sizes | Not built. The proposer chooses its time, and can pad its block |
| Honest proposers omit a slow validator's precommit | Keeps the format, but one other proposer resets the count, and it needs every honest precommit |
| **A complaint count that each block moves by one** | Chosen. It changes no vote, so it cannot fail a round, and voters can verify the step. It costs one byte per reputation entry, which changes the block format |

The count is a random walk that falls unless most proposers complain. The threshold of 16 takes about 48
blocks to reach, less than a rotation of 100. Each liar therefore still gets one bad turn, so the rotation
is shuffled as well, and a failed round goes to a proposer that has just succeeded.

## Results

`jonquil-chaos measure`: virtual time, the reference delays, 200 tx/s, one seed, no CPU or bandwidth cost.
Times are ms. "Before" also predates the vote relays. Since those, even harmless liars add about 35 ms to the
median; the cause was not isolated.

### 100 validators, 33 liars at random turns

120 s, with submissions to honest nodes. The lies start with the run; the warm-up is 40 s.

| Behaviour | p99, whole run | p99 after warm-up | Longest gap | Failed rounds | Before: whole / after warm-up |
|---|---|---|---|---|---|
| `split-brain` | 1,945 | 1,525 | 1,341 | 10 |  |
| `mixed` | 1,664 | 1,628 | 1,212 | 38 |  |
| `censoring-proposal` | 1,617 | 584 | 1,041 | 4 | 2,138 / 1,952 |
| `late-empty-proposal` | 1,208 | 552 | 678 | 3 |  |
| `hidden-commit` | 1,180 | 743 | 968 | 6 | 1,945 / 1,434 |
| `marginal-proposal` | 1,121 | 1,054 | 353 | 0 |  |
| `time-only-rival` (*) | 1,027 | 563 | 869 | 33 |  |
| `late-proposal` (*) | 946 | 648 | 1,150 | 19 |  |
| `withheld-bodies` (*) | 895 | 560 | 730 | 33 |  |
| `dropping-relay` (*) | 796 | 763 | 431 | 0 |  |
| `empty-proposal` (*) | 777 | 555 | 276 | 0 |  |
| none (*) | 507 | 509 | 264 | 0 |  |

(*) Measured before the last two election changes below. The "before" runs submitted to all nodes.

**The goal is missed by `split-brain` and `mixed`, and by `censoring-proposal` when its first rotation
counts.** The liars of `split-brain` stay in the certificates but forward no votes, and 7 still proposed
after the warm-up; the share of each cause was not measured. `mixed` changes its lie every six heights, so
its liars spend their failed rounds throughout the run.

### 31 validators, 10 liars with consecutive turns

60 s, with submissions to all nodes; cells are p99 of the whole run / p99 after 30 s. Before, the liars
were consecutive in every rotation. After, they are consecutive in the first, which now takes an adversary
that corrupts validators after the set is fixed. Without liars p99 is 503.

| Behaviour | Before | After | Longest gap before | After |
|---|---|---|---|---|
| `mixed` | 26,507 / 1,647 | 1,480 / 1,480 | 15,203 | 886 |
| `hidden-commit` | 25,081 / 2,529 | 1,446 / 769 | 14,928 | 950 |
| `wrong-repair` | 23,448 / 792 | 899 / 856 | 13,963 | 735 |
| `silent-repair` | 21,611 / 498 | 887 / 857 | 12,934 | 708 |
| `withheld-bodies` | 21,300 / 496 | 889 / 862 | 12,930 | 711 |
| `forged-signature` | 17,276 / 499 | 861 / 827 | 10,492 | 711 |
| `time-only-rival` | 16,008 / 512 | 1,298 / 508 | 10,288 | 1,260 |
| `replayed-nonce` | 11,653 / 503 | 705 / 697 | 7,760 | 537 |
| `expired-transaction` | 11,355 / 502 | 717 / 696 | 7,689 | 539 |
| `invalid-certificate` | 7,709 / 505 | 628 / 615 | 5,884 | 423 |
| `oversized-block` | 7,699 / 506 | 613 / 612 | 5,865 | 417 |
| `wrong-parent` | 7,655 / 512 | 620 / 615 | 5,864 | 420 |
| `false-reputation` | 7,655 / 502 | 620 / 615 | 5,864 | 420 |
| `trickling-repair` | 6,025 / 510 | 1,035 / 839 | 5,919 | 1,080 |
| `split-proposal` | 5,793 / 503 | 1,018 / 514 | 5,645 | 878 |
| `censoring-proposal` | 5,594 / 3,825 | 5,042 / 515 | 1,448 | 614 |
| `late-empty-proposal` | 3,978 / 3,984 | 3,718 / 501 | 436 | 452 |
| `dropped-submissions` | 3,455 / 4,222 | 3,553 / 4,254 | 267 | 247 |
| `extreme-time` | 3,292 / 505 | 699 / 671 | 2,165 | 605 |
| `unseen-block` | 2,954 / 3,011 | 2,648 / 506 | 427 | 345 |
| `marginal-proposal` | 2,621 / 2,613 | 1,786 / 609 | 308 | 339 |
| `empty-proposal` | 2,394 / 2,392 | 1,909 / 496 | 264 | 262 |
| `late-proposal` | 2,382 / 1,674 | 1,026 / 664 | 2,429 | 918 |
| `split-brain` | 2,018 / 1,676 | 1,774 / 626 | 2,165 | 1,225 |
| `inconsistent-fragments` | 1,754 / 1,573 | 1,028 / 588 | 1,839 | 1,103 |
| `false-short-ids` | 1,600 / 1,319 | 1,143 / 547 | 1,500 | 980 |
| `wrong-index` | 1,578 / 984 | 1,102 / 644 | 1,243 | 838 |
| `repeated-repair` | 1,526 / 759 | 1,259 / 553 | 1,276 | 1,217 |
| `inconsistent-shards` | 1,452 / 975 | 1,025 / 582 | 1,185 | 777 |
| `corrupting-relay` | 1,236 / 1,259 | 1,375 / 1,415 | 397 | 358 |

The other 22 behaviours have a p99 of at most 804 after. `dropped-submissions` and `corrupting-relay` lose the
transactions of their own clients, and these simulated clients never learn: with `--honest-endpoints` and
random turns, `corrupting-relay` gave 640.

With every third turn instead (`--placement spread`), after: `censoring-proposal` 1,509 / 764,
`hidden-commit` 1,083 / 733, `late-empty-proposal` 903 / 547, `marginal-proposal` 1,047 / 982, `split-brain`
1,642 / 622, `withheld-bodies` 868 / 858.

### Dropped submissions, with the real client

10 processes on a shared, loaded machine, 3 of which acknowledge and drop; 1,000 tx/s for 60 s. All 60,000
were confirmed, with p99 516 ms after a 5 s warm-up. The run ends before the first avoidance does. A node
that dropped only some submissions used to be kept forever; an RPC test covers that case.

## Defects found by measuring

| Symptom | Cause | Fix |
|---|---|---|
| `equivocation` failed 4 rounds, and 2 honest proposers lost their turns | Probably: liars sent valid votes to one half only, so a proposer in the other half fell behind | Some validators send it the commit certificate. 0 failed rounds |
| `hidden-commit` failed 63 rounds a minute at 31 validators | Lying relays withheld votes for longer than the vote timeout | The timeouts start after the relay fallback, and skipped validators do not relay. 13 failed rounds |
| `hidden-commit` had a p99 of 2,425 after the warm-up at 100 validators | One precommit made all absent liars eligible, and a failed round went to another of them | A long absence only halves, and round 1 goes to the grandparent's proposer. 743 |
| A proposer could fail once per 9 rotations forever (from reading) | Each success took a failure back | Only a success long after the suspension does |

## Limits on floods

These have unit tests, except the pacing of sync responses; none was measured on a saturated link.

| Weakness | Fix |
|---|---|
| Valid votes had no rate limit | A CPU quota per sender, by estimated cost, which pauses reading. At 100 validators: 250 new signatures a second, or 1,050 from a member of the own group |
| `f` peers could each draw the full reply rate | The rate is divided among the peers that draw at once. Buckets stay separate, so no liar can use up an honest peer's quota |
| One peer's repair requests raised the minimum age | More peers than a third of a group must ask |
| A relay could use up any origin's share | Its volume far beyond the other relays is charged to itself. Signing batches would close this fully, at about 5,000 signatures a second |
| `f` equal false manifests could win | A manifest needs `f + 1` offers, with a fallback after four attempts |

[lying-validators.md](lying-validators.md) lists what remains open.
