# An archive with empty bundle directories counted as complete

**Found by:** A model tester of the archive, with `checks/reproductions/empty-bundle-directories-report-ready`. It bypassed the [previous fix](bug-lost-archive-reports-ready.md).

**Symptom:** The files of a shared archive were deleted, and its directories stayed. `/readyz` remained 200, the last holder was removed as the manual allows, and 361 of 392 confirmed payments were `HistoryPruned` everywhere.

**Cause:** The inventory took the name of a directory as proof of a bundle. A listing of the file names would have had the same fault for truncated, zero-filled and unreadable files. An import trusted a manifest without its data.

**Fix:** A deleted block counts as held if one archive passes the probe of its bundle: it returns the manifest with the recorded digest, the last byte of each data object, and the last block intact.
A listing replaces the probe only while all of these hold:

1. That archive has a marker that the node itself wrote. An operator's marker declares the archive incomplete.
2. A sample passes: the lowest bundle, the highest, and up to 32 evenly spaced ones from a random offset.
3. No height has been lost since the last probe of all bundles. One loss is evidence of others, and the refetch of one bundle must not make the node ready. `archived/check.required` keeps this across a restart.

Each imported bundle is probed too.

The first version required the full check only where an upload replaces an operator's marker. A model's reading found that the identity check replaces one too: after a refused or failed read, and when two archives have equal, empty ones.
Those writes now require it too, unless another read returns an own marker. Keeping a refused marker instead would stop the uploads for as long as the bucket refuses that object. `identity_check_replaces_no_operator_marker_without_requiring_a_full_check` failed before.

**Rejected:** A probe of every bundle at each start. A year of 80 ms blocks has 1.5 million bundles. At an assumed 25 ms per request and 16 at a time, that is 80 minutes for each node of a rolling restart, and more with several data objects per bundle.

**Tests:** `listed_bundle_is_confirmed_only_with_its_manifest_and_its_data` and `loss_or_operator_marker_requires_a_check_of_every_bundle_also_after_a_restart`. Both failed before.

**Cost:** Up to 34 probes after each start, failure or lost copy. A single bundle that no archive has makes the node unready for the whole check that is estimated above. So do two failed reads of the only archive's marker while its newest bundle is readable.

**Limit:** Under a valid marker, a few lost files between the sampled bundles, or changed bytes that no probe reads, stay unnoticed until a read or the audit finds the first. Only `archive verify` reads everything.
