# Streams and account history

## Problem

`subscribeBlocks` pushed each commit into the queue of each connection. It skipped heights while a node caught up, could
not resume, and dropped a slow reader without a word. Nothing listed the payments of an account. A connection took two
file descriptors, the limit was 1,024, and the transaction index grew without bound. All timings below come from a
shared machine at a load average of 30 or more.

## A cursor for each subscriber

Pushing needs a second path for replay, and a hand-over between the two in which a height can be lost or repeated. A
stream is instead a task that pulls its next height from the cache or the block log, so replay and live delivery are one
loop. The dispatch thread only advances a watched height. Pushing was not built for comparison.

- The JSON of a notification is cached by topic and height. The JSON-RPC library still copies it for each subscriber,
  because the subscription ID is part of the message.
- A stream queues at most 256 KiB. A subscriber's lag is a number and not memory, and the queue always has room for
  `SlowSubscriber`.
- The second descriptor existed to end a blocked write. The write half is now shared, and the 128 KiB buffer of write
  coalescing is allocated per write. Neither was measured alone; 10,000 connections did not fit 20,000 descriptors before.

10,000 subscribers cost 1.3-1.7 cores at about 50,000 notifications a second, or 25-35 µs each. The size of the header
(600 B or 9 KB) made no difference beyond the noise. In a profile 55% of that is the kernel, which on loopback also runs
the receiving side. The rest is spread over three task wake-ups for each message, with no function above 3%. Writing
shared frames straight to the sockets would save those, but means replacing the WebSocket server; it was not tried.

The client's transport drops a notification when its queue of 256 is full, and may deliver later ones before it
unsubscribes. An account stream skips heights, so it could not have noticed. After an overflow the client therefore
accepts only what was certainly queued before it, and subscribes again.

## What can be proven complete

The events tree proves all events of a market, or none, for each height. Nothing commits to the transactions of an
account, and such a tree would put thousands of leaves per block on the execution path. So account data is authentic
but can be incomplete, and the manual says so. Progress messages carry a certified header: a bare number would let a
faulty node move the cursor past the tip, and blind the stream on every later node.

## The account index

An entry is 8 bytes of the address and a height, with no value. The block is needed anyway for the receipt proof, so it
supplies the positions, and a busy account has one entry per block.

Four validators ran one load of 20,000 tx/s on 2 million accounts for 60 s, two of them with the index, so that both
kinds saw the same noise. No compaction ran in that time.

| | Without | With |
|---|---|---|
| CPU seconds of the dispatch thread | 0.66, 0.69 | 1.35, 1.15 |
| CPU seconds of the index thread | 0.28, 0.31 | 0.49, 0.47 |
| Index size for 1.2 million transactions | 23 MB | 36 MB |

That is 0.013 cores, of which about 1.6 ms per block precede the confirmations. It is small, but the users of history
connect to followers, so validators leave it off.

Both indexes are pruned by a compaction filter, which writes nothing. Tombstones would need each deleted block to be
read again, and one keyspace per period would multiply the lookups of an archive, which has no Bloom filters. Neither
was built. The filter uses the lowest stored height, not `earliestHeight`: blocks before a snapshot gap can still prove
their transactions.

## The slowest calls

Timing each method showed two outliers, both from loading whole blocks at about 3 ms for 4,000 transactions.

| | Before | After |
|---|---|---|
| Replay of a market, first call | 272 ms for 223 heights | 89 ms for 288; 248 ms beside the subscriber benchmark |
| The same, later calls | 293 ms | 21-31 ms |
| 100 history entries in 100 large blocks | 242 ms | Unchanged |

Events need only the stored output, so a market replay no longer reads or hashes transactions, and far more heights fit
its cache. A history entry needs the receipt tree, whose leaves need every transaction ID. Storing the tree would add
64 bytes per transaction to the block log; a page ends after 200 ms instead.
