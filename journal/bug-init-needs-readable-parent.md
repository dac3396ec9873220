# `init` failed below a parent that its user may not list

**Found by:** A model tester of the operator's tools.

**Symptom:** On an existing, empty home under a parent of mode 0711, `init` ended with "Permission denied". The previous release succeeded.

**Cause:** Since [installs are durable](bug-install-not-durable.md), the parent of the home is opened for an fsync, also if the home exists.

**Fix:** That refusal is ignored for an existing directory, which another user has then created. A new directory still needs the fsync.

**Test:** `existing_directory_opens_below_a_parent_that_cannot_be_listed` in `crates/storage/tests`; `checks/reproductions/init-needs-readable-parent` (in commit `227e1090`).

**Cost:** None.
