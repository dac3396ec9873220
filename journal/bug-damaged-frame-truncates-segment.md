# One flipped bit erased the rest of a segment without an index

**Found by:** A model's reading of the code; a model tester confirmed it on the unchanged programs.

**Symptom:** After one flipped bit in an old empty block, a start shortened the active segment of an archive follower from 2.2 MB to 8 KB. The
documented deletion of a damaged index did the same.

**Cause:** A start took the first invalid frame for a torn tail. A damaged file header deleted the whole file.

**Fix:** The start copies every byte. The scan continues at the next valid frame header and indexes each complete commit, and reads ignore a damaged
file header. The node rebuilds a damaged index itself. Two of 10,000 simulator seeds then showed that a locked body was not passed to the engine if
its commit had survived above a torn one. The start now also reads it from that commit: `locked_body_is_recovered_from_an_intact_commit_above_a_torn_one`.

**Test:** `damage_in_a_segment_without_an_index_costs_one_commit_and_no_byte` and `body_of_a_torn_commit_stays_undecided_below_an_intact_commit` in
`crates/storage/tests`; `damaged_index_is_rebuilt_without_a_peer` in `crates/workers/tests`.

**Cost:** A torn tail stays in its file. The search for the next header could [accept a forged frame](bug-scan-accepts-forged-frame.md), and now needs a tag.
