# One client exhausted a node with another account's large receipt

**Found by:** A model tester of floods, on the unchanged programs.

**Symptom:** An order had filled 50,000 others, so its result had 11 MB. One batch of 256 resends grew a follower by 1.5 GB, although a batch may have
64 MiB. 100 lookups a second, a fifth of the client's limit, delayed other clients' payments by 5 to 8 s.

**Cause:** Each call decoded and encoded the receipt on a runtime thread, for one token. The concurrent calls of a batch all saw the size of the response from before
their group, and ran without a yield, so an eviction took effect only after about 128 results.

**Fix:** A call with a receipt above 8 KiB keeps only its height and index. `Submissions::encode_result`, which every method with a receipt uses, builds it off
the runtime, one at a time per client, after a check of the size that the group shares.

**What did not work:** The queue of disk reads refuses a call when it is full, which would turn a confirmation into an error. Keeping the block while the call
waits would let one batch hold 256 evicted blocks.

**Test:** `resends_of_a_large_receipt_stop_at_the_limit_of_a_batch` and `lookups_of_a_large_receipt_do_not_occupy_the_runtime` in `crates/rpc/tests/end_to_end/memory_limits.rs`.

**Cost:** A client's large results are encoded in sequence, about 60 ms each at 50,000 fills, on threads with a low priority.
