# A fast clock ended a TypeScript account stream on a healthy chain

**Found by** a model tester of the clients.

**Symptom.** With one endpoint, a clock 7 s ahead and two reads a second, the stream of an idle account got no update, and threw `NoResponseError` after 31 s.

**Cause.** With one endpoint, each outdated read suspends it, which replaces a connection that is over 1 s old. A node sends `idle` only after 2 s, so no subscription lasted until its first notification.
Any other frequent suspension, such as for `ChainStalled` answers to submissions, has the same effect.

**Fix.** A replaced connection stays open for a stream that has had no notification, until the first one or the stream's timeout. Calls and all other subscriptions leave it as before.
The later end of that subscription suspends nothing: it would replace the next connection, whose streams would do the same in turn.

**Rejected by reasoning.** Keeping every subscription, or replacing connections less often: both keep a client longer at an outdated backend of a load balancer.

**Test.** `typescript/test/unit/fast-clock.test.js`, and `checks/reproductions/fast-clock-ends-typescript-account-stream`.

**Cost.** A new subscription at a silent backend waits for its timeout of 4 s although a read has left that backend. A client with a fast clock and one endpoint still opens a connection per second while it reads.
