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

**Remains:** Decoding and hashing one false field of 240 MB still blocks the process for about 5 s. In one measurement, base64 took 2.5 s, hashing 1.0 s, and converting, measuring and parsing the text 0.6 s.
The last test of `repeated-answers.test.js` is an expected failure. Three fixes were considered, and none was built:

- No certified value bounds a receipt or a topic's events before they are hashed, so a lower limit could reject a true answer.
- Decoding in slices leaves 1.6 s, unless every verifier becomes asynchronous too.
- Accepting a large message only once all other endpoints have failed would make every large true answer fail at each of them first.
