# `recover blocks` ignored a follower's trusted checkpoint

**Found by:** A model's reading of the code; a test confirmed it.

**Symptom:** Below a height that the source lacked, the command stored a block on the signatures of a retired quorum alone, which the follower's own backfill refuses.

**Cause:** It ran the backfill without the height of `follower.trusted_checkpoint`.

**Fix:** It loads and checks that checkpoint as the follower does. The backfill's worker, which it runs, also skips such blocks of a set that its
change proofs show to be retired.

**Test:** `import_takes_no_block_of_a_retired_set_on_its_certificate_alone` in `crates/cli/tests/operations`.

**Cost:** Below the checkpoint, the command imports only blocks that a stored header names.
