# A removal after a competing change did not wait for the last gossip

**Found by:** A model's reading of [the fix for a distant validator](bug-removed-validator-drops-submissions.md#a-distant-validator). It was shown on the engine, not on processes.

**Symptom:** If another change of the epoch was pending for 0.5 s, a proposer included a removal at once. After 12 s, the removed validator also kept accepting submissions. Both drop its last transactions.

**Cause:** The delay and the refusal began with the first change of the epoch, so that alternating submissions could not extend them.

**Fix:** Both begin with the first change that removes that key. A competing change no longer ends the refusal, because a proposer may still hold the removal.

**Tests:** `removal_after_a_competing_change_waits_for_the_last_gossip` and `competing_change_neither_prevents_nor_ends_nor_extends_the_refusal`.

**Cost:** Authorized changes that remove different keys can delay each other by 0.5 s per key. A validator whose removal was replaced refuses submissions until the next epoch, for at most 12 s.
