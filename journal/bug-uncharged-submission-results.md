# Buffer limits missed memory, or closed the wrong connections

**Found** by a model tester of the RPC server: one address held far more than its limit, book snapshots got bystanders disconnected, and a low
`max_buffered_bytes` closed every call after a stream had ended.

**Cause.** The results of an open submission were not charged. An unsent snapshot counted in the total but for no connection. The cache of
notifications had a fixed size, and no eviction frees it.

**Fix.** Results and snapshots are charged to their connection, and the cache has at most a quarter of the total.

**Test.** `the_results_of_an_open_submission_are_charged`, `an_unsent_book_snapshot_is_charged_to_its_connection` and
`cached_notifications_leave_room_within_a_low_total_limit` in `crates/rpc/tests/end_to_end/memory_limits.rs`.

**Cost.** A connection reaches its buffer limit sooner, and the notification cache may be smaller.
