# Slow nodes, frozen regions and the end of an overload

This replaces several rules of [the previous design](client-lag-and-surge.md). `docs/client.md` and `docs/overload.md` have the present ones.

## Problems

| On 100 machines | Cause | How it was found | Change |
|---|---|---|---|
| Nodes that lag by less than 150 ms keep their clients | Lag was inferred from probes | Reading | Two nodes of the region push every certificate, and the excess over 30 ms adds up |
| Returning validators slow their clients | One probe ended a suspension, and could be compared with a height 2 s old | Reading | Two current probes, and a watch between them |
| With a region frozen, a transaction took 2,787 ms, and 859 were refused | Probably: after one refusal at the new node, a signer went back to frozen nodes that were not yet probed | The router model gave 2,844 ms and 642 refusals | Endpoints that a failover passed over come last. The model stays below 1,750 ms, with none refused |
| Refusals 2 s after a surge | The overload period doubled to 8 s, and one lagging node kept refusing | Reading | An overload lasts while three nodes have refused within 1 s |
| 600 to 8,000 `QueueFull` in runs with no `RateLimited` | One node answered submissions late, which no rule saw | The load reports | Such a node is left after 250 ms, and its backlog waits for that |

A new test also found a reordering: a signer returned to the active endpoint with calls in flight. It now waits for their answers.

## Surge

`jonquil-chaos predict`, 40 validators of which two run at half speed, 125,000 tx/s for 4 s. Single runs, in ms. Each had two or three failed rounds,
which decide much of the tail. The first row is of a slightly earlier node build.

| Client | Answer p99 | Answers over 1 s | Accepted p99 | Kept |
|---|---|---|---|---|
| Priority for signers with at most 128 unresolved transactions | 1,500 | 19,398 | 2,530 | No |
| Priority for signers of at most 60 tx/s | 918 | 2,739 | 1,840 | Yes |
| and a window that shrinks with each refusal | 876 | 2,750 | 1,830 | No: too little for another mechanism |
| and leaving lagging nodes in an overload, without that window | 1,000 | 4,966 | 1,860 | No |
| Leaving a node that answers late; two seeds | 1,140; 907 | 11,486; 2,656 | 1,880; 2,530 | |
| but not while three do; two seeds | 969; 865 | 4,071; 3,039 | 2,030; 1,670 | Yes |

In the last row, nothing was refused from 1 s after the surge. I had expected a limit on unresolved transactions to exclude the busiest signers. Their refusals
keep them just below any limit, so they filled the priority slots.

## The `overload` scenario

Its answers took 1.7 to 3.3 s. Up to 21,000 transactions had credit and waited 1.3 s for the signature check, where no timeout applied. That backlog now stays
in the admission queue. The verifier's results also have another inbox lane than new calls, which was not measured by itself.

The longest answers in ms, with four validators and 200,000 pending, for 8 to 10 s on a shared machine. Only the old binary is a release build, so no gain is isolated.

| Offered tx/s, and the machine | Before | After |
|---|---|---|
| 100,000, load average over 50 | 2,927, 3,297 | 2,286, 4,857, 4,064. In the last, the engine got 0.13 cores |
| 100,000, load average 16 to 36, where that is not always an overload | 119 | 1,111, 713, 771, 273 |
| 300,000, load average about 20, alternately | 1,180, 1,228 | 1,128, 1,178 |

At 300,000 the engine thread is saturated, and the largest item of its profile is `take_submissions`, which regroups the whole queue for each grant. A hash map there
gained nothing visible (1,635 and 1,245). The wait in the engine's inbox has a limit in bytes, but none in time.

## Open

- Over 1% of the fair-share cancels are still refused in that surge. They time out in the node's queue, and the node then accepts a later transaction of
  their signer, so a retry would be out of order.
- With a region frozen, the slowest transactions of `predict` were accepted by a live node within 450 ms, and then waited 2 to 3 s for a block.
