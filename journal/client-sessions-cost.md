# Where client sessions cost CPU time

## Problem

`jonquil localnet --validators 16 --accounts 100000 --fee 1 --rate 20000 --duration 20s` on an idle machine had a p99 of 447 ms and 0.995 cores per
validator at da41a81, and 467 ms and 1.038 at 353a6694. The limit is 5% more.

## Profile

`perf record -e cpu-clock -F 1500` for 8 s of that command with four validators on eight cores, all builds without LTO. The machine was shared, with a load
average of about 100 on 32 cores, and each column is one run. To cancel the contention, the cells are user-space samples per 1,000 of the execution thread, which has a
fifth of all samples. That hides a change of execution itself: its share of the process was 18.5%, 18.6% and 17.9%.

| Thread | da41a81 | 4aa3c897 | With lookups by ID |
|---|---|---|---|
| `engine` | 752 | 881 | 863 |
| Its index by nonce key, and `admit_entry` | 20, partly inlined elsewhere | 127 | 66 |
| `fees` | 135 | 135 | 151 |
| `rpc` | 495 | 442 | 483 |
| `rpc-dispatch` | 94 | 91 | 95 |

The last two columns have the same code outside the engine, so their other rows show the noise: up to 12%. Only the pool stands out. The accumulator, deposits
and `DraftVerdicts` have no symbol among the large differences; the fee check builds `DraftVerdicts` only if the bounds leave a fee in doubt.

A lookup in a session with several entries reads a hash map and then a B-tree, and neither is prefetched. A transaction paid those cache misses in the gossip filter, at its
insertion, in an undecided block and at its commit.

## Changes

| Change | Result |
|---|---|
| The gossip filter, undecided blocks and the prefetch of a commit use the index by ID. An insertion reads its session's first entry only if it is the first or second | Kept. The index fell from 127 to 66, and in two overloaded pairs from 158 to 93 and from 128 to 79. That is at most 1% of the process: some misses move to the callers, and the engine's total is within the noise |
| Prefetch the middle cache line of an entry, which has grown from 88 to 104 bytes | Not kept. The removal and its prefetch loop went from 88 to 84 and from 81 to 74, both overloaded, which is within the noise |
| A linked list per session, with a prefetched index of first entries | Not built. A shuffled backlog would still need the tree, and the remaining gain is about 1% of the process |

The run with 16 validators was not repeated, because the machine was never idle.

## Latency

The new histogram explains at most 2 ms of the 20. Between 262 and 524 ms its buckets are 2.05 ms wide instead of 1 ms, and both report the upper bound, so the mean
difference is 0.5 ms. It stays as it is.

Four validators show no successor that waits an extra block. At a load average below 30, the time from submission to block time had a p50 / p99 of 125 / 232 ms at da41a81,
with LTO, and 125 / 231 ms at 4aa3c897. The rest of the difference among 16 validators is unexplained.

## Sixteen validators on an idle machine

20,000 tx/s with a fee, three alternating runs each, without IFMA. The host was busy during the second series, so its medians show no gain.

| Series | Commit | p99, ms | Cores per validator |
|---|---|---|---|
| No LTO, 20 s | da41a81's code | 470, 447, 441 | 1.01, 0.98, 1.00 |
| | 353a6694, before the changes above | 498, 467, 459 | 1.07, 1.03, 1.04 |
| Fat LTO, 30 s | da41a81 | 501, 492, 459 | 1.05, 1.01, 0.98 |
| | 3ec36f32 | 721, 461, 440 | 1.05, 1.00, 0.94 |
