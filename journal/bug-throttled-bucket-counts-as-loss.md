# A throttled bucket made a node drop intact bundles

**Found by:** A model tester of the operator's tools, on the unchanged programs behind a proxy.

**Symptom:** While a bucket answered `503 SlowDown` for `blocks/`, the node removed intact bundles from its catalog, answered `HistoryPruned` for confirmed payments, and logged that history was lost.

**Cause:** The repair of unreadable objects took every error for a lost copy if the marker was readable. A service throttles by prefix, so the marker proves nothing about that.
The import also skipped such a manifest, and counted its search as complete.

**Fix:** A bucket's error response is a kind of its own. The node still rewrites the object from another copy, but only a missing object or wrong content removes a height from the catalog. An import that meets one is repeated.

**Rejected:** Counting it as an unreachable archive. One object that a server can never read would then stop all deletion, although the node has a copy.

**Test:** `error_response_is_no_damage`, `refused_object_stays_archived`, `refused_or_unreadable_manifest_fails_an_import` and `refused_object_is_replaced_from_another_copy`.

**Cost:** If a bucket fails for good on the only copy of an object, the node fetches those heights from its peers only after an operator has deleted the object. `jonquil_archive_failures_total` rises until then.
