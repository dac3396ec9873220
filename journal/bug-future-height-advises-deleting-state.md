# An error advised deleting valid state files

**Found by:** A model tester who followed the manual, on the unchanged programs.

**Symptom:** `query block`, `watch --from-height` or `query history --cursor` with a height above the tip said to delete `.height` and `.changes`, which hold the read floor and the change proofs.

**Cause:** The advice was added to every `NodeBehind`.

**Fix:** After that error, the command asks each endpoint for its height, and names the files only if all that answer are below the stored one.

**Test:** `state_files_are_named_only_if_every_node_is_below_their_height` in `crates/cli/tests/commands.rs`.

**Cost:** That error waits for one status call to each endpoint.
