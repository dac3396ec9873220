# Outdated answers came without notice, and one was saved as a checkpoint

**Found by:** Two model testers, of a record of clients' requests and of the operator's tools, on the unchanged programs.

**Symptom:** On a follower that had lost its upstream, `query block --at-time`, Python's `get_height_at_time`, `validators list` and both `propose` commands gave old answers
without a warning, and `--save-checkpoint` saved the former set. `validators import` stopped at such a first endpoint, although current ones followed.

**Cause:** Each method and command had to test its own header, and those that dropped the header could not. Change proofs came from the first node that answered.

**Fix:** Every read of the latest state in Rust passes through `read_recent`, which now records an outdated one in a tracking view. The command line and Python report that record, so
no command needs code for it. `fetch_checkpoint` fails for an outdated block, and `fetch_validator_changes` asks every endpoint. In TypeScript, `getUnits` and `getValidators`
have their header. A further read for a lookup without a confirmation was tried and dropped: a node that is cut off fails its read barrier, and denies no transaction.

**Test:** `crates/cli/tests/followers/outdated_reads.rs`, `python/tests/test_outdated_reads.py` and `typescript/test/nodes/outdated-reads.test.js` list the reads, and fail for one that
is not listed.

**Cost:** No checkpoint can be saved in a stall. `validators import` waits for the timeouts of silent endpoints.
