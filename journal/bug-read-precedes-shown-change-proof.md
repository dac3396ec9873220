# A read was below a change proof that the node had just returned

**Found by:** A model tester that checked a record of raw JSON-RPC calls, on the unchanged programs.

**Symptom:** With no fault, `getValidatorChanges` returned the certified block of a change, and the next call of the batch the parameters from before it:
26 to 57 times in 20 changes. The libraries were safe, because they send the proof's height as `minHeight`.

**Cause:** The verifier's history gets a proof before the state applies its block, and only early certificates raised the height that reads wait for.

**Fix:** Both methods that return proofs raise that height.

**Test:** `no_read_is_below_a_change_proof_that_the_node_has_returned`.

**Cost:** A node that has returned a proof above its state answers reads of the latest state with `NodeBehind` until it reaches it.
