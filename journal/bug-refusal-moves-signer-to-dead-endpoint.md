# A refusal moved a signer to a dead endpoint

**Found by:** A model tester of the fixes.

**Symptom:** With one healthy and one paused endpoint, a refusal for the fee moved the signer to the paused one. Its next transaction, a valid cancel,
followed and was refused as unreachable.

**Cause:** The first form of the [last resort for idle clients](bug-refused-with-healthy-endpoint.md) applied after any refusal, and excluded the
endpoints that the signer's earlier transactions had tried.

**Fix:** The last resort applies only to a transaction that has met nothing but faulty nodes, and includes every endpoint that has not failed since
its submission. A route without a standby probes its suspended endpoints, so that a node that refuses everything hides no recovered one.

**Test:** `verdict_of_a_healthy_endpoint_moves_no_signer_to_a_dead_one`, `signer_that_has_moved_to_dead_endpoints_returns_to_a_recovered_one` and
`refusing_endpoint_does_not_hide_a_suspended_one_that_has_recovered` in `crates/client/tests/routing/main.rs`.

**Cost:** A route in use that has no standby probes each suspended endpoint every 2 s.
