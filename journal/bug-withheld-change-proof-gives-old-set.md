# A withheld change proof gave the previous validator set

**Found by:** A model tester of the connectors, as an untried lead.

**Symptom:** The first endpoint showed the last block of an epoch as its latest, and withheld the change proof. For up to `maxBlockAgeMs`, `getValidators` returned the old set as that of the next block, unmarked. So did Rust's `get_validator_history`, which Python and `validators list` use.
With honest nodes, a change between its two calls gave a set that began after the block that followed its `header`.

**Cause:** A header does not show whether it ends its epoch, and only one node was asked for proofs.

**Fix:** The client asks every endpoint for proofs, until all have answered or a later block is verified, which needs the proof. TypeScript repeats the read if its header precedes the change.

**Cost:** Calls to every endpoint. In a stall, the read waits for the timeouts of silent ones.

**Tests:** "getValidators" in `typescript/test/unit/unproven-claims.test.js`, and `history_has_the_next_set_although_the_first_node_withholds_its_proof`.
