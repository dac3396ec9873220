# Repeated genuine events blocked a TypeScript process

**Found by:** A model tester of the fix that limits the size of messages.

**Symptom:** A faulty node repeated one market's events up to 240 MB in an order history. The event loop was blocked for 73 to 107 s with up to 3 GB, and a heap of 1 GiB was exhausted.

**Cause:** Verified bytes were decoded without a limit, and order and uniqueness were checked only after all of them.

**Fix:** Each list of an answer is bounded by certified data before its items are decoded:

| List | Check |
|---|---|
| Markets of a block | Ascend |
| Blocks of a history | Links are followed after each, up to `pageSize` |
| Receipts | Indexes ascend below the block's count; the result of a send has one |
| Transaction IDs | Their number is the block's |
| Change proofs | Consecutive epochs |

The Rust client checks the order of markets already. Its work on repeated blocks is linear in the message, by reading.

**Tests:** `typescript/test/unit/repeated-answers.test.js`, and "a repeated market of an order history is not decoded" in `typescript/test/nodes/lying-proxy.test.js`.

## One large field

Decoding and hashing one false field of 240 MB still blocked the process for about 5 s. In one measurement, base64 took 2.5 s, hashing 1.0 s, and converting, measuring and parsing the text 0.6 s.
Three fixes were considered, and none was built:

- No certified value bounds a receipt or a topic's events before they are hashed, so a lower limit could reject a true answer.
- Decoding in slices leaves 1.6 s, unless every verifier becomes asynchronous too.
- Accepting a large message only once all other endpoints have failed would make every large true answer fail at each of them first.

**Fix, for Node.js:** The fields of an answer are decoded and hashed by the runtime. For 240 MB, one measurement of CPU time gave 0.32 s instead of 2.25 s for base64, and 0.11 s
instead of 1.33 s for the hash. Receiving any message of that size takes 0.74 s, so the process is blocked for about 1.2 s instead of 4.3 s.

**Test:** "a large false receipt" compares the longest task with that for an ignored member of the same size. The ratio is about 1.0, and was 2.0. The earlier test compared it with `JSON.parse` alone. The mock node's own encoding takes five times that, which was its limit, so it
passed 7 of 10 runs after the fix, and is replaced.

**Open:** A browser still uses the JavaScript routines, because its native hash is asynchronous. That has an expected failure in `repeated-answers.test.js`.
