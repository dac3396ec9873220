# Two or three faulty endpoints kept a payment from the honest one

**Found by** a model tester of the clients.

**Symptom.** Two endpoints answered `pending` and dropped the transactions, and the third was honest. 41 of 43 Python payments expired. Behind three endpoints that answered
`InternalError`, all expired. Behind two that answered `PredecessorMissing`, they were refused.

**Cause.** The limits of a transaction counted sends and answers, and the faulty endpoints could use them up before another one was asked.

- A copy always went to the active endpoint or the next, so a stream alternated between the two. Each move cost two of `max_send_count`, and a light load gives only one loss per move, so no suspension came in time.
- `InternalError` counted toward `max_refusal_count`. At that limit, every resend went to the active endpoint.
- The first endpoint that lacks a predecessor gets a second send, and both of its answers counted.

**Fix.** A copy goes to the endpoint with the fewest losses. A detected loss restarts the send counts of its stream, and postpones the return to the active endpoint until the new one has been checked.
An error with `retry: otherNode` counts toward neither limit. The repeated `PredecessorMissing` does not end the failover.

**Rejected by reasoning.** Only exempting `InternalError` from the refusals: if all endpoints gave it briefly, the failover would use up the sends within one round.

**Test.** `crates/client/tests/routing/light_load.rs`, with up to 12 dropping endpoints, and `checks/reproductions/two-dropping-endpoints-expire-payments`.

**Cost.** If every endpoint drops a stream, it is resent once per `resend_timeout` until its windows end. If every endpoint answers `InternalError`, each gets it once per resume delay, which doubles up to 2 s.
A session that has left a dropping endpoint returns one `resend_timeout` later.
