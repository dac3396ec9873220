# One message of a faulty node ended a client's process

**Found by:** A model tester of the connectors: a nested error message, a text of 512 MiB and an array of 280 MB. The other cases came from a model's
reading of both libraries, and each showed in its new test.

**Symptom:** Node.js ended with an uncaught error or an exhausted heap. The Rust library, and so Python, kept a node's error text of any size in every copy of
the error, and queued 256 confirmations of up to 512 MiB each.

**Cause:** The limits counted bytes on the wire, or messages, and not the memory after parsing: a JSON value or a Borsh item takes up to 30 times its
bytes. In TypeScript, errors were also built outside the `try` of a background task.

**Fix:** Both libraries count a message's JSON values before they parse it, truncate a node's texts, and limit the bytes of confirmations that await
verification. TypeScript also limits the lists that it decodes before their verification, verifies range proofs one at a time, and closes a connection that
sends 256 MiB while it withholds a response.

**Test:** `typescript/test/unit/message-limits.test.js` runs each client in a process with a heap of 640 MiB. `crates/rpc/tests/end_to_end/message_limits.rs`
has the Rust cases.

**Cost:** TypeScript takes messages of 256 MiB instead of 512 MiB. Only a block of the first rules version, or a list of about 250,000 open orders in a
state near its limit, can be larger by calculation. In Rust, a confirmation passes through one more task.

**Remains:** A Rust client holds each answer of up to 512 MiB until it is verified, so its memory grows with its concurrent reads and the node's bandwidth.
