# A change ends a waiting TypeScript expiry as `unknown`

**Found by:** A model tester of the clients' record. The last release has it too. **Open,** and no fix was tried.

**Symptom:** Two expiries have separate scans, because their windows start over 30 s apart. The first scan takes over 30 s, as on a slow link, and a parameter or validator change commits meanwhile.
The second outcome is `unknown`, with the error that no endpoint has shown a new block for 30 s, although blocks arrive. It repeated in 3 of 3 runs. `resolveTransaction` can be called again.

**Cause,** from the code: `#runScans` forms all groups in the old epoch. After the change, the second scan reads nothing, and `#checkTimeout` uses the old progress time of that search.

**What a fix needs:** A search of an outdated epoch should renew its progress time instead of timing out.

**Test:** `checks/known_issues/change-during-slow-scan-ends-expiry-as-unknown`.
