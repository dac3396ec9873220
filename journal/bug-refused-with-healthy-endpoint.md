# An idle client refused a payment without asking its healthy endpoint

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** After a rolling restart and the loss of one endpoint, the next payment was refused at once.

**Cause:** Only probes end a suspension, an idle route sends none, and a submission never moved to a suspended endpoint.

**Fix:** If it has met only faulty nodes, it moves to a suspended endpoint that has neither failed nor answered a probe since the submission. For an endpoint that
was reachable but stalled or faulty, that evidence counts for 3 s.

**Test:** `idle_client_asks_each_suspended_endpoint_before_it_reports_a_refusal` in `crates/client/tests/routing/main.rs`.

**Cost:** While all endpoints are unreachable, a refusal may wait for their connection attempts.

**Successor.** The first form of this fix [moved a signer to a dead endpoint](bug-refusal-moves-signer-to-dead-endpoint.md).
