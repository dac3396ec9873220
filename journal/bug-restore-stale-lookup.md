# A restored node denied a payment of its own state

**Found** by a model tester of the RPC server: after a snapshot restore, `getAccount` showed a payment and `getTransaction` denied it. If no block
followed the snapshot, the node served its old tip for good. Without a restore, the latest `getBlock` could be one below a height just shown.

**Cause.** Lookups and the latest block used the dispatched height, which trails the state, and only the next block revealed a restore.

**Fix.** Reads use the height of the state, and a lookup waits for its dispatch or answers `NodeBehind`. `Feed::publish_restore` advances the
dispatch, the index and the streams at once. A certificate that was sent to a watcher also raises the height that reads need.

**Test.** `a_restored_tip_is_served_without_a_later_block` in `crates/rpc/tests/end_to_end/dispatch.rs`.

**Cost.** A read that has waited 500 ms for the state of a certificate already sent gets `NodeBehind` instead of the older state.
