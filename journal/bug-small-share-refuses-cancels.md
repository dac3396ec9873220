# A saturated origin with a small share refused single cancels at once

**Found by:** A model, from `final_cancel_needs_one_attempt_if_no_validator_is_faulty`, which failed after an unrelated change of the pool. Before that change,
4 of 1,000 other seeds had the same failure.

**Symptom:** With scarce credit, three attempts to send one cancel each got `RateLimited` within 100 ms, and the library reported it as refused.

**Cause:** In a saturated chain, each commit trims the queue to a third of the origin's share. A share of a few transactions left no room for a cancel to wait
for the next commit.

**Fix:** The trim refuses a removal with priority only while the queue holds more than one signer's limit of 240 transactions.

**Test:** `saturated_queue_with_a_small_share_keeps_the_cancels_of_one_signer` in `crates/engine/src/ingress/tests/admission.rs`.

**Cost:** Up to 240 transactions can wait for the timeout of 600 ms instead of an early refusal. 2 of 1,400 seeds still refuse a final cancel.

**Those two seeds** (795 and 1162, with four validators and no faults) were traced later, and show no bug of a node. Both have scarce credit, which the simulator gets by charging each transaction a quarter of a block:
a work of 16,388, where a signer's cancels have priority up to 1,440. So no cancel has priority in such a seed, and this trim refuses it as it would that of a signer with 2,731 waiting transactions.
The next attempt confirms it, which `final_cancel_is_confirmed_in_the_seeds_that_once_refused_it` requires. The first guess, a library that gives up behind a predecessor of another route, explained only one of them.
