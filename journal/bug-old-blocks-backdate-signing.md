# Old blocks backdated the signing time, and offline orders outlasted cancels

A model tester found three wrong results in the [signing clock](order-identity.md), before its release.

| Trigger | Effect | Rate |
|---|---|---|
| A correct clock, and a first signing as a stall of 14 s ends | The signing time was 11 s in the past. An 8 s deadline cancelled all orders at once, and a cancel did not void an earlier bid | 3 of 24 trials |
| A correct clock, a follower that lags by 15 s, and an unreachable second endpoint | The same, by 13 s | 4 of 4 |
| A clock that is constantly 4 to 12 s fast, and an order from `--sign-only` or a forked worker | The order outlasted the later cancel, which 8ed013ae voided | Always |

## A new height is no new block

The poll took an increase of the height for proof that the chain's present time is behind the system clock. The simulator could not refute that: its poll reads the reference chain, which never lags, and its
check excuses any backdating by the age of the latest block.

Headers only bound the chain's time from below. A node that delivers every block 15 s late shows a correct clock exactly what a current node shows a clock that is 15 s fast, so no rule over headers and local
clocks separates them. A cap needs an upper bound, and that needs something that happened after the client asked.

| Option | Verdict |
|---|---|
| Require block times to keep pace with the monotonic clock over several heights | A constant lag keeps pace for ever |
| Refuse while any endpoint has not answered | A fast clock could not cancel while one endpoint is down, and a single lagging endpoint would still pass |
| Compare with the node's own clock | A follower on the client's host has the same error |
| A read barrier alone | It rejects the lagging node, but passes at the end of a stall, whose first blocks carry old times |
| A barrier, and then a block over `W` heights above it | Chosen |
| The same, with the quorum's claims verified by the client | It also stops a lying node. Not built: it needs a method, and the proof's format in three libraries |

No block above the barrier's height `h` was committed at its start, so block `h + W + 1` was proposed after that. If its time is before the system time of the start, the clock is fast. A correct clock
cannot meet that condition, however late the block arrives, unless the proposer's own clock is slow, which voters tolerate up to 3 s. The barrier also expires, so that a second stall cannot leave a fast clock
with an outdated estimate. `getTransaction` of an unused ID already passes a barrier, so no node changed. A correct clock sends no further request. A fast one waits once for 13 blocks, 0.5 s at the default interval.

## An offline window was dropped

`valid_from` ignored a predecessor above the estimate, and an offline signer with a clock over 5 s fast always produces one. Now only a value above the system clock too is ignored, which takes a step back, and the
command line warns of both cases. Refusing to sign until the chain reaches the value would keep every window valid at once, but the post-dated cancel is certain to be ready when the order is.

A forked worker had no client, so it signed by the system clock while its parent was capped. It now inherits the parent's clock and endpoints, and polls with clients of its own.

## A false alarm of the simulator

Seed 592082 with 4 to 16 validators reported `operation_undone`. An order was placed, its cancel was delayed, and a later replacement from another session executed first. The cancel then removed the order.
That is the result of the signing order too, and sparing the order would have broken "a confirmed cancel is final". The check compared the cancel with the order's last write, and now compares it with the placement.

## What remains

- A barrier is one node's claim. Every reachable endpoint first shows its latest block, so a replaying node that lies succeeds only while no honest one answers.
- If every block is over 2 s old on arrival, a clock that is less fast than `W + 1` blocks last is neither confirmed nor refuted, and signing fails. Signing by the system clock there would drop the bound of 2 s.
- A process with a client cannot know what an unrelated offline signer has signed. To void that order, every cancel would have to follow the fast clock, and so be delayed. That is inherent.
- Following the stored `.valid_from` has that cost, as a second model tester showed: after one `--sign-only` payment, a cancel-all voided a later bid at 7 s of clock error, took 10 s at 15 s, and was refused at 600 s. Following it only for the accounts with an offline order is untried.
- A forked worker and its parent have separate estimates, which differ by up to 100 ms. With a clock 4 s fast, the worker's bid outlasted the parent's cancel in 6 of 32 trials.
