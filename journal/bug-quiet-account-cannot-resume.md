# The stream of a quiet account could not resume after a retention

**Found** by a model tester of the clients: `watch account --from-height` failed with `HistoryPruned`, although every node stored the only missed payment.

**Cause.** A stream read the block of its next height before it looked at the account's links.

**Fix.** At a pruned height, the stream follows the links back from the account's head, and continues at the first entry that it finds. The walk ends
after 256 blocks, so that a busy account still gets its error quickly.

**Test.** `a_stream_resumes_from_a_pruned_height_unless_it_would_miss_an_entry` in `crates/rpc/tests/end_to_end/account_streams.rs`.

**Cost.** Up to 256 block reads when a stream meets a pruned height.
