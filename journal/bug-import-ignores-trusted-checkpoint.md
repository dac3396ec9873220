# `recover blocks` ignored a follower's trusted checkpoint

**Found by:** A model's reading of the code; a test confirmed it.

**Symptom:** Below a height that the source lacked, the command stored a block on the signatures of a retired quorum alone, which the follower's own backfill refuses.

**Cause:** It ran the backfill without the height of `follower.trusted_checkpoint`.

**Fix:** It loads and checks that checkpoint as the follower does. Without a checkpoint, such a block [rests on its certificate](bug-retired-gap-ends-backfill.md).

**Test:** `import_takes_an_unlinked_block_of_a_retired_set_only_without_a_trusted_checkpoint` in `crates/cli/tests/operations`.

**Cost:** Below the checkpoint, the command imports only blocks that a stored header names.
