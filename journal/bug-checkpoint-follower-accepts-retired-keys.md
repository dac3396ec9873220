# A follower with a trusted checkpoint took blocks of retired keys

**Found by:** A model tester, on the unchanged programs.

**Symptom:** One upstream served a chain that only retired keys had certified. The follower committed it, and then either exited with 3 or restored the
true chain and confirmed a payment that this lacks.

**Cause:** The checkpoint constrained only the change proofs. Below its first height, a block or a manifest needed only its certificate.

**Fix:** The follower first walks down the parent IDs from the first block of the trusted set, and below it takes only blocks with those IDs, no pushed
block and no manifest. A validator does the same from the header of the last proof that it has at its start, and rejects a manifest whose headers differ
from those blocks. The results have [their own checks](bug-retired-keys-forge-sync.md).

**Test:** `only_ancestors_of_the_trusted_height_are_accepted_below_it` in `crates/workers/tests/workers/follower.rs`, and
`retired_keys_forge_no_block_or_checkpoint_below_a_stored_proof` in `crates/engine/tests/sync`.

**Cost:** The blocks below the checkpoint are downloaded twice, and their IDs take 32 bytes each.
