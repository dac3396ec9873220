# False short IDs got an honest proposer skipped

**Found by:** A model developer, in simulated runs ([short-runs.md](short-runs.md)).

**Symptom:** With 5 of 16 validators running `false-short-ids`, one honest validator was skipped in 7 of 12 seeds, and one liar was not.

**Cause:** The repair of such a block is quick near its proposer and slow elsewhere. Too few validators found it late, while the near ones found the next block late, whose proposer had waited for it.

**Fix:** The proposal signs its announcement, so false short IDs are attributable. A validator that had to repair such a block complains about the signer, and does not judge the next block.
An earlier attempt only excused the next block, with which liars sheltered each other. A pulled announcement counts for nothing, since any holder can alter it. In the same 12 seeds, all liars and no honest validator are now skipped.

**Test:** `false_short_ids_get_their_proposers_skipped_and_no_other` in `crates/chaos/tests/latency.rs`.

**Related:** [censorship.md](censorship.md) reproduces and fixes three more ways, with true short IDs.

**Open:** More private transactions than the proposer's repair budget, 64 to 128 per block, still wait for fragment holders, which can be Byzantine. The honest proposer is then blamed for the slow repair:
`large_private_gossip_gets_no_honest_proposer_skipped` shows that.
[Unpayable transactions](bug-load-causes-omissions.md) and [corrupting relays](bug-partial-quarantine-delays-proposers.md) have their own entries.

One fix was built and withdrawn: after 30 ms a large deficit was requested from the proposer too, each member of a group starting at another fragment. Simulated with 16 validators, honest ones skipped per seed:

| Block interval, which sets the size of the private set | Before, four seeds | With it, eight seeds | Without the different starts |
|---|---|---|---|
| 200 ms | 3 to 4, with 13 failed rounds | 0, with none | 0 to 1, with 4 |
| 400 ms | 4, with 13 | 0 to 1, with none | 1 to 4, with 8 |
| 1 s | 4, with 8 | 0 to 2, with 1 | 2 to 4, with 5 |

It passes the test, but only doubles the set that the attacker needs. And after 30 ms a Byzantine holder looks like a distant one, so repairs without any fault used the proposer too:
576 copies for an unseen block of 700 transactions, and a miss of 100 in one group crossed regions with 1,819 copies or more. Two tests and the documented order of the repair forbid that.

**Cost:** One SipHash per transaction of a block that needed a repair. A validator that lowers `short_id_keyed_bits` or [`prefix_bits`](bug-narrow-prefix-avoids-complaint.md) alone draws complaints.
