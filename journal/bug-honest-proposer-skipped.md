# False short IDs got an honest proposer skipped

**Found by:** A model developer, in simulated runs ([short-runs.md](short-runs.md)).

**Symptom:** With 5 of 16 validators running `false-short-ids`, one honest validator was skipped in 7 of 12 seeds, and one liar was not.

**Cause:** The repair of such a block is quick near its proposer and slow elsewhere. Too few validators found it late, while the near ones found the next block late, whose proposer had waited for it.

**Fix:** The proposal signs its announcement, so false short IDs are attributable. A validator that had to repair such a block complains about the signer, and does not judge the next block.
An earlier attempt only excused the next block, with which liars sheltered each other. A pulled announcement counts for nothing, since any holder can alter it. In the same 12 seeds, all liars and no honest validator are now skipped.

**Test:** `false_short_ids_get_their_proposers_skipped_and_no_other` in `crates/chaos/tests/latency.rs`.

**Not covered:** A liar with true short IDs could still serve the repairs of private transactions to some regions only. No behaviour of `jonquil-chaos` does exactly that; `trickling-repair` got no honest validator skipped in three seeds.

**Cost:** One SipHash per transaction of a block that needed a repair. A validator that lowers `short_id_keyed_bits` or [`prefix_bits`](bug-narrow-prefix-avoids-complaint.md) alone draws complaints.
