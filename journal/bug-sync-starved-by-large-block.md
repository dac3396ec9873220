# Requests of one large block starved a restarted validator

**Found by:** A model tester, on the unchanged programs.

**Symptom:** A lying validator requested a block of 16 MB ten times a second, and a restarted validator fell further behind.

**Cause:** Peers took turns by request, and the pause after each response applied to all of them.

**Fix:** Each peer pays for its own bytes, at an equal share of the total rate. The limit for blocks that a voter must have stays as it is: a liar escapes
it by any silence, not only by a vote for a far height, so the share is the bound.

**Test:** `peers_get_equal_shares_of_the_bytes_whatever_the_size_of_their_responses` in `crates/node/src/request_queue.rs`.

The `large-block-requests` liar signs the transactions of its block before its turn. Doing that in its turn took 0.7 to 1 s on a busy machine, with builds of before and after the commit
that was suspected. The round then failed after 300 ms, the liar lost its turns, and the script could not measure.

**Cost:** The total rate has a burst of one largest response.
