# A sweep over cancelled queue positions was far slower than its work limit implies

**Found** by a model tester of the exchange.

**Cause.** A sweep probes 64 consecutive positions at once, and iterated only if it found none. With one order in every 64 positions, each match cost 64 lookups.

**Fix.** It iterates whenever fewer than half of the probes hit. That changes reads only, so no result or rules version.

**Test.** `read_of_a_sparse_queue_returns_an_entry_for_every_two_probes` in `crates/exchange/src/prefetch.rs`.

**Cost.** No result changes. The time of a sweep was not recorded.
