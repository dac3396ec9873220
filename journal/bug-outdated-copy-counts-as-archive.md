# An old copy below the mount point passed for the archive

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** An archive was moved to a volume that was mounted over its old files. The node later ran without the mount, archived into the old files and deleted its blocks. After the mount, those payments were `HistoryPruned`.

**Cause:** The marker never changed, so every copy had it for good. A location without a marker also passed by its lowest bundle.

**Fix:** The marker has a sequence number that rises with each new bundle, and the node records it. A location with a lower one, or with no marker, counts only if it has the newest bundle or an operator confirms it.
What it lacks meanwhile is no lost copy, so the catalog keeps it.

**Missed at first:** A marker that was listed but unreadable was rewritten with the current number. A second model tester so had a lagging replica adopted during 12 s of `503 SlowDown`.
That needs the newest bundle too, as `unreadable_marker_is_replaced_only_beside_the_newest_bundle` checks.

**Rejected:** Requiring the newest bundle alone. That cannot tell an old copy from one lost object, which the node must repair by itself.

**Test:** `outdated_copy_is_not_used_until_it_has_the_newest_bundle_or_is_confirmed`.

**Cost:** One more write to each archive and to the disk for each bundle. An archive that was copied while the node ran, or was left out of the settings for a time, needs a second copy or the confirmation.
A copy stays undetectable until the node has uploaded one bundle to the original.
