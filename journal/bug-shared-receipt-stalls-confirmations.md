# 400 subscribers of one large receipt stopped a node's confirmations

**Found by:** A model tester of floods, on the unchanged programs.

**Symptom:** One address sent the same order, which filled 50,000 others, on 400 subscribed connections. The follower then confirmed nothing for 24 to 27 s.

**Cause:** The one dispatch thread decoded and encoded the receipt for each connection, 60 ms each time, before it advanced the dispatched height.

**Fix:** `BatchEncoder` encodes a receipt above 8 KiB once, and each notification refers to those bytes. What it encodes for one client alone stops at
`client_buffered_bytes` per block, and that client's further subscribers get `SlowSubscriber`.

**What did not work:** Sharing whole notifications fails once each connection adds a payment of its own. Encoding on the connection's task would reorder
receipts and certificates. Skipping evicted connections bounds nothing, because an eviction makes room for the next one.

**Test:** `subscribers_share_the_encoding_of_a_large_receipt` and `one_block_encodes_no_more_confirmations_for_a_client_than_it_may_buffer`.

**Cost:** None within the limits. Each address can still cause up to 128 MiB of encoding in a block, if it has that many small receipts.
