# Conflicting versions of a nonce got an honest proposer skipped

**Found by:** A model tester of overloads, on the unchanged programs.

**Symptom:** One client sent each of four validators its own version of 500 post-dated nonces a second. An honest validator was suspended, and the median latency
rose from 0.25 to 0.47 s.

**Cause:** Each pool kept the first version, and only 128 KiB of the losers per origin. So every block needed a repair across regions, which counts as its proposer's delay.

**Fix:** Gossip with a lower `valid_from`, and then ID, replaces a post-dated transaction, so all pools agree before it matures. A current transaction can be
proposed before they would agree, so the store of losers now holds two full blocks. Excusing such repairs instead would let a Byzantine proposer be late at will.

**Test:** `all_pools_keep_the_same_version_of_a_post_dated_transaction` and `conflicting_gossip_of_a_large_block_needs_no_repair` in `crates/mempool/tests/pool/main.rs`.

**Cost:** Up to 32 MiB of transactions by default. A client that overflows the store between the gossip of a version and its proposal can still cause repairs.
