# The list of all open orders ended at 10,000

**Found** by a model tester of the clients. With 12,000 orders, the library and the command line listed 10,000 and reported no more.

**Cause.** One range proof holds 10,000 entries and silently reduces a larger limit. The library, which took the answer as complete, then computed `has_more` from its length.

**Fix.** A query's range has as many proofs as it needs, all of one height, and the verifier demands the next while one is incomplete. The library's assumption is
then true. Raising the constant lost: it also limits the number of assets, and an earlier client might still have cut the list silently, whereas it rejects further proofs.

**Cost.** Until [the list was proven in parts](bug-open-orders-delay-blocks.md), the state lock was held for all of it. For 250,000 orders that took 19 to 25 ms for the proof alone, as the library asks, and 93 to 101 ms with the values
(three runs in one process, on a loaded machine). The proof has 19 MB.

**Test.** `all_open_orders_are_proven_beyond_the_entries_of_one_range_proof` in `crates/exchange/tests/extremes.rs`.
