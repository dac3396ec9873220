# `--unused-key` ignored an export with a prevote of a later round

**Found by:** A model's review of the command.

**Symptom:** An exporter that had skipped to round 1 of the new epoch, and had only prevoted there, did not refute `--unused-key`. After a false statement, the rebuilt log
could then lack a lock of that key, although the export showed that a quorum had voted.

**Cause:** Only a precommit, a lock or a commit counted as evidence. But a validator reaches a later round only after a quorum has voted, or by a rebuild of its log.

**Fix:** A vote above round 0 refutes the statement too, unless the exporter's own rebuild has signed it. If `f + 1` rebuilt validators have moved an intact one to a later round,
their exports suffice without the option.

**Test:** `prevote_above_round_0_refutes_the_statement_unless_a_rebuild_signed_it` in `crates/cli/src/recover/unused_key.rs`.

**Cost:** None.
