# The fee check

## Problem

Admission read no state. On a chain with a fee, a key without a balance had 4,000 transactions a second committed for
nothing, 16 MB/s on every disk. The engine may neither lock nor read the state, and 100 validators should not each look up
20,000 balances a second.

## Where balances are read

Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| The pool reads the state under its lock | Votes would wait while a block is applied |
| Every receiver checks all gossip | 100 times the reads, and a receiver that lags by a block drops valid transactions |
| Upcoming proposers cache balances in the pool | Each commit outdates them. The check also runs in order of arrival, so a transfer of the whole balance that arrives last, with an earlier `valid_from`, makes all others free |
| **A worker checks submissions and the finished draft block** | Chosen: the draft is in execution order, and the worker keeps no state. A proposal waits for one round trip |

Receivers audit 1 in 64, and what stays pending for a second. An audit that evicted at once would drop the transaction of a
user whom the origin has seen paid and the receiver has not. So a young transaction is only suspended.

## What a proposer counts

Counting only fees lets one transfer or one large bid make the payer's other transactions free. Counting each order's full
hold instead throttles a market maker whose cancels release what its next orders hold. Each refinement of that model rebuilt more
of execution and still left a gap: a credit that makes an overdraft succeed, or a fill before a replacement. So the proposer
computes a worst-case bound, and executes the parent and the draft only if the bound leaves a fee in doubt.

For 4,000 transactions of the built-in workload over 2 million accounts, without a parent, the bound took 4.6 ms of CPU time,
the bound and the execution 42 ms, and execution alone 37 ms. These are medians of 21 blocks from the test profile on an
overloaded machine, so only the ratios count. The bound sufficed for that workload.

A user can force the execution with one paid transaction per block. Reusing the parent's overlay would halve that cost.

## Where a submission is held

The first design held it in the engine. But a follower's feed answers batches in order, and the follower suspends an upstream
after 700 ms, so one unfunded key would have delayed every client of that follower. The engine now refuses at once, and the RPC
server of the node that the client called submits again after each block. The hold ends with a block that is newer than the
call, not with a timer. On a local network with emulated regions, a refused `tx transfer` took 0.41 s through a validator and
0.55 s through a follower.
