# One `getValidatorChanges` ended the reads of a halted node

**Found by:** A model tester of the core, in the fix of `bug-read-precedes-shown-change-proof.md`.

**Symptom:** A node at its `halt_height` answered every read with `NodeBehind` once it had returned the proof of a later change.

**Cause:** It learns such proofs from peers that continue, and never applies their blocks.

**Fix:** A halted node returns no proof above its state.

**Test:** `halted_node_returns_no_proof_above_its_state_and_keeps_serving_reads`.

**Limit:** A node that returns such a proof before it reaches its halt height still refuses reads of the latest state, until its restart.
