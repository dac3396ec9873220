# The library found no validity window below a gap of the blocks

**Found by:** Model testers, as a lead.

**Symptom:** `resolve_transaction` gave `Unknown` with `HistoryPruned`, although a node had every block of the window.

**Cause:** The search for the window took a height that no endpoint has for the start of the history, and looked only above it.

**Fix:** After that error, one further scan probes lower heights at distances that grow by a quarter, and bisects from any stored one. It can miss a run of blocks that is shorter than a
fifth of its distance from the top of the gap and does not begin at height 1.

**Test:** `expiry_is_verified_if_the_window_lies_below_a_gap` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`.

**Cost:** About 50 more header reads, once, for a window that is pruned.
