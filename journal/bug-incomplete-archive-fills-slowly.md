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

## Runs of `replace-everything`

All on 20 shared cores, mostly two at a time. No run had a wrong answer, and each that reached its end found every payment on every node.

| Build | Load average | Seeds | Result |
|---|---|---|---|
| Before this fix | Up to 490 | 1, 3 | Both timed out at 880 s, in the final checks |
| With it, as other fixes followed | 80 to 330 | 1, 2 | Passed |
| The same | The same | 1, and 3 four times | Failed: twice `archive verify` did not pass within 300 s, and three times an archive was behind at the end |
| With all fixes of the archive | About 100 | 1, 2, 3 | Passed, with the replacements done in about 380 to 420 s |

In the one failing run that was sampled, the archiver's thread, at nice 10, ran for about 0.5 s of 20 s and waited for a core for 12 to 14 s. Its uploads then fell behind the chain of 20 ms blocks.
No `InternalError` of these ten runs with the fix came outside a pause of the bucket, or the 0.6 s after it.
