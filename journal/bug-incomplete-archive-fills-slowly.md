# An incomplete archive was filled only by the audit's sweep

**Found by:** A model's trace of `checks/reproductions/replace-everything`, which had never ended within its 880 s.

**Symptom:** No step hung. Each replacement of an archive took at least a second per bundle of the whole chain, 39 to 151 s in two runs on busy cores, even if a copy lacked only the newest few.
A year of 80 ms blocks would have had one complete archive less for 18 days.

**Cause:** Nothing looked for the absent bundles. The audit visits one bundle a second from a random height, and every restart begins at another.

**Fix:** After its first success, and after each bundle that it has had to repair, the audit lists every archive. It repairs the bundles that one lacks without a pause.
A kill can leave a directory with some of its objects, so the bundle above each absent one is checked too.

**Rejected:** A sweep without pauses after any loss. One flipped bit would download every manifest.

**Test:** `audit_fills_an_incomplete_archive_without_waiting_for_its_sweep` fails without the fix.

**Cost:** One more listing of each archive per start and per repair. A directory that a kill has left incomplete, and that has no absent neighbour, still waits for the sweep.
