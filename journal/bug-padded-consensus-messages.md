# Padded messages escaped the CPU quota

**Found by:** A model tester, on the unchanged programs. The project's records had the gap on the bulk channel.

**Symptom:** Four liars of 13 sent messages of 2,400,000 one-byte shards, which cost a validator more than a core and up to a gigabyte.

**Cause:** The quota counted only messages and signatures, only on the consensus channel, and no undecodable frame. Lists were checked after their decoding.

**Fix:** Bytes and undecodable frames count, and the lists of shards and fragments are checked before any item is decoded. The bulk channel has a quota
of its own for frames and signatures, from which responses to the node's own requests are exempt. Incomplete frames have
[their own limit](bug-incomplete-frames-unbounded.md).

**Test:** `large_messages_are_limited_by_their_bytes` in `crates/node/src/cpu_quota.rs`,
`bundle_with_more_shards_than_a_group_has_members_does_not_decode` in `crates/propagation/src/message.rs`, and
`only_unrequested_bulk_messages_are_charged` in `crates/node/src/inbound.rs`.

**Cost:** None for honest peers.
