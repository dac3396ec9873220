# Lying validators could make a node fetch every block for one snapshot

**Found by:** A model's reading of the project's records.

**Symptom:** Without `f + 1` equal manifests a validator took the most common one, whose history `f` liars could pad back to height 1.

**Cause:** Only followers ranked padded histories last.

**Fix:** Among offers without `f + 1` sources, a validator does so too. The fallback stays, because few honest peers may have a checkpoint.

**Test:** `padded_history_of_f_peers_ranks_behind_a_single_offer` in `crates/engine/tests/sync`.

**Cost:** None.
