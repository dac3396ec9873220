# A change did not wait for a halted validator

**Found by:** A model tester, who tried to break [the delay of a change](bug-change-before-validator-votes.md).

**Symptom:** With one validator of four at its `halt_height`, a key rotation committed at once, and the chain stalled until that one was restarted.

**Cause:** Any vote during the current connection counted as voting.

**Fix:** The vote must be at most a window below the certified height, and the validator must not report a halt.

**Test:** `peer_is_voting_until_it_halts_or_falls_a_window_behind` in `crates/engine/src/peers.rs`.

**Cost:** None.
