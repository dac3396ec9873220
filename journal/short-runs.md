# Short runs, and failing or lying proposers

## Problem

With runs of 13 turns, a region of late, empty proposers gave a confirm p99 of 3,451 ms, and censoring ones 4,860. A proposer that died mid-send cost a gap of
884 ms on 100 machines. After a region froze, rounds kept failing for 7 s in the prediction.

A failed round also shifted the rotation by one run, which the skip thresholds did not allow for. A search over 400 random layouts of 100 validators found 86 in which
Byzantine regions could reach the absence threshold by failing their own rounds. The worst held 30 turns in a row where 15 were assumed.

Every figure below is one simulated run of 100 validators. Other parts changed between the runs, so compare only inside a table or sentence.

## The rotation

| Order | Healthy at 20,000 tx/s, p50 / p99 | Late, empty region, p99 | Censoring region |
|---|---|---|---|
| Runs of 13 | 364 / 482 | 3,451 | 4,860 |
| Runs of 3 | 364 / 500 | 1,179 | 1,588 |
| Runs of 2 | 365 / 502 | 987 | 1,230 |
| Runs of 1 | 369 / 527 | 768 | 938 |
| **Runs of 2, with each remote region inside its neighbour's run** | 348 / 474 | 977 | 1,191 |

The first four orders use links of 71 and 74 ms, which with the processing exceed an interval of 80. The chosen one uses none above 49. It does make the commit
gaps less even: their p99 rose from 126 to 135 here, and from 140 to 220 on machines with a hot ingress. The last row's liars were measured with all later changes.

The shift was removed rather than counted. A dead region now fails each of its turns until it is skipped, so the skip must come sooner: the absence threshold fell from 15 to 4,
and a proposer strips unreachable signers from the included certificate, which saves a window. At 2,000 tx/s, rounds fail for 4 s after a freeze instead of 7, and 7 times instead of 10.
At 20,000 tx/s the slowest second has a p99 of 1,910, and the p99 is 619 from 5 s on.

A substitute used to come from the same region while one member was left, who then held a quarter of all turns. The pool now widens below a third.

## A proposer that dies mid-send

From reading the code: two groups prevoted the block, their votes waited 140 ms at the relays, and the other two prevoted nil on the disconnection before their pulls ended. A split round
is the slowest to fail, so it now succeeds instead. Relays pass the announcement to the adjacent groups, at 16 frames per block, and the nil prevote waits 250 ms.
Eight such deaths at 2,000 tx/s failed no round, with a longest gap of 325. Six at 20,000 tx/s failed one, with 795; which proposer failed it was not traced.

## Other liars

| Behaviour | Cause | Change | p99 |
|---|---|---|---|
| `false-short-ids` | Three round trips between regions, after which the next honest proposer timed out | Ask for the IDs in the first | 1,839 to 924 |
| `trickling-repair` | Each transaction extended the timeout | Only whole fragments do | 1,241 to 941 |
| `corrupting-relay` | Only its own group quarantined it, so the others kept using it for votes and announcements. Its pulls also suspended honest relays | Suspend by majority, complain about suspended relays, add backup relays | 1,423 to 1,541 at 150 tx/s, but all 33 are then skipped; 608 at 20,000 |
| `censoring-proposal` | Its blocks return no credit, so 2.8% of 20,000 tx/s were refused | They widen the window as a commit gap does | Nothing refused; the credit changed too |

## What failed

- **A tenth of the propose timeout after a censoring block.** It took `censoring-proposal` from 1,620 and 1,980 to 1,380 and 1,760, but `late-empty-proposal` from 1,080 to 1,330,
  because a third of the next rounds go to liars too. It would also endanger honest proposers on slow hosts.
- **Not judging the child of a late or repaired block.** It was built on a wrong guess: few honest proposers in a run meant few blocks, not skips. With `false-short-ids` it left 2 honest
  validators skipped instead of 5, but 1 liar instead of 11.
- **Blocks of at most 120 ms of admission,** tried for overload, made censoring at 20,000 tx/s refuse 18%: less fitted into a block than arrived during a late one.
