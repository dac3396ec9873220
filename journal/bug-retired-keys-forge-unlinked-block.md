# Retired keys can forge some blocks for a client with the change proof

**Found** in the safety review ([safety-review.md](safety-review.md)). **The [block accumulator](block-accumulator.md) fixes it from rules version 5 on,** and
`retired_quorum_can_forge_no_state_root_at_any_distance` tests that. The rest of this entry concerns earlier blocks.

**Symptom.** A client with the proof accepted whatever the retired quorum signed for its own epoch: a false `Confirmed`, a false `Expired`, a false result of a
true block, or another last block.

**Cause.** It checked only the certificate, and the height and time of the epoch's end.

**Fix.** The library follows parent IDs down from the first block of the successors, which also exposes a forged last block as `ConflictingCertificates`. It takes
a result from the certificate that the block `W` heights later includes. `Expired` needs those links at any distance. Other answers need them in the last 64
heights. A range of 4,096 [broke ordinary reads](bug-retired-links-exceed-rate-limit.md).

**Tests.** `retired_quorum_cannot_hide_a_payment_of_its_own_epoch_at_any_distance`, `retired_quorum_cannot_confirm_with_a_false_block_or_result`,
`stream_takes_only_the_true_blocks_of_a_retired_quorum` and `forged_last_block_of_a_retired_quorum_conflicts_with_its_successor`.

**Still open.** No block includes the results of an epoch's last `W` heights, so there only the list of transactions is proven. An older block needs a header per
height, which is 32 million for a month of 80 ms blocks, so it rests on its certificate. Both need a change of the block format: the last results in the
next epoch's first block, and an accumulator of block IDs in each header. Neither would cover the epochs that have already ended.

**Cost.** None until an epoch is retired. Then the first such answer in a process fetches the headers in between, and each height one more whole block. If no
reachable endpoint has those headers, the certificate suffices, also for an expiry: a gap must not make true blocks unreadable.
