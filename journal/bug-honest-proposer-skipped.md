# False short IDs got an honest proposer skipped

**Found by:** A model developer, in simulated runs ([short-runs.md](short-runs.md)).

**Symptom:** With 5 of 16 validators running `false-short-ids`, one honest validator was skipped in 7 of 12 seeds, and one liar was not.

**Cause:** The repair of such a block is quick near its proposer and slow elsewhere. Too few validators found it late, while the near ones found the next block late, whose proposer had waited for it.

**Fix:** The proposal signs its announcement, so false short IDs are attributable. A validator that had to repair such a block complains about the signer, and does not judge the next block.
An earlier attempt only excused the next block, with which liars sheltered each other. A pulled announcement counts for nothing, since any holder can alter it. In the same 12 seeds, all liars and no honest validator are now skipped.

**Test:** `false_short_ids_get_their_proposers_skipped_and_no_other` in `crates/chaos/tests/latency.rs`.

**Related:** [censorship.md](censorship.md) reproduces and fixes three more ways, with true short IDs.

**Open:** More private transactions than the proposer's repair budget, 64 to 128 per block, still wait for fragment holders, which can be Byzantine. The honest proposer is then blamed for the slow repair:
`large_private_gossip_gets_no_honest_proposer_skipped` shows that. By a reading of the code, so is one that cannot include an eighth of the priority transactions of many origins, because their signers make them unpayable for its turn.
`corrupting-relay` also gets one to three of 11 honest validators skipped; that was not traced. With 16 validators at 40 ms it skipped one or two in three of four seeds of random placement, and none
with regional placement. `corrupting_relays_get_no_honest_proposer_skipped` is the expected failure.

**Cost:** One SipHash per transaction of a block that needed a repair. A validator that lowers `short_id_keyed_bits` or [`prefix_bits`](bug-narrow-prefix-avoids-complaint.md) alone draws complaints.
