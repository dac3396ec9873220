# An expiry stayed unverified although its whole window was stored

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** The outcome was `Unknown` if a trusted checkpoint or retention made older blocks unreadable.

**Cause:** The doubling steps of the search for the window's first block passed the oldest readable header, and that error ended the search.

**Fix:** The search continues above a header that no endpoint serves, and stays at or above a checkpoint. It fails only if the header just before the
result is unreadable.

**Test:** `expiry_is_verified_if_the_stored_blocks_begin_just_before_the_window` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`.

**Cost:** None.
