# A validator whose only archive was lost stayed ready

**Found by:** A model tester of the operator's tools, with `checks/reproductions/lost-archive-reports-ready`.

**Symptom:** Three validators lost their shared archive, and `/readyz` stayed 200, also after the operator had confirmed an empty one. The fourth validator was removed as the manual allows, and 235 of 315 confirmed payments were then `HistoryPruned` everywhere.

**Cause:** Readiness trusted the catalog in `data/archived`. Only the audit removed heights from it, one bundle a second, and a failed identity check told the backfill nothing.

**Fix:** After a start, a failure of the archiver or a lost copy, the node lists the directories of the bundles that only its archives have. The backfill is pending until some archive lists each.
The others are repaired without a pause, which removes their heights from the catalog, and the backfill then fetches them. Listing at each start needs no record of an unfinished check.

**Rejected:** Counting all archived heights as missing while the identity check fails. A late mount would start a download of the whole history.

**Tests:** `catalog_is_unconfirmed_until_the_heights_of_a_lost_archive_have_left_it`, and `backfill` in `jonquil-workers` for the pending state.

**Cost:** One request per 1,000 bundles at each start and after each failure. A node that has deleted blocks is not ready while none of its archives is reachable. The listing sees directories, so a single lost object is still left to the audit.
