# A change ended a waiting TypeScript expiry as `unknown`

**Found by:** A model tester of the clients' record. The last release has it too.

**Symptom:** Two expiries had separate scans, because their windows started over 30 s apart. The first scan took over 30 s, as on a slow link, and a parameter or validator change committed meanwhile.
The second outcome was `unknown`, with the error that no endpoint has shown a new block for 30 s, although blocks arrived. It repeated in 3 of 3 runs.

**Cause:** `#runScans` forms all groups in the old epoch. After the change, the second scan read nothing, and `#checkTimeout` used the old progress time of that search.

**Fix:** A search of an outdated epoch renews its progress time after its scan. A fatal error still ends it, and so does a scan that hangs.

**Cost:** An `unknown` can come up to `expiryTimeoutMs` later for each verified change.

**Tests:** "a change during a slow scan" in `slow-endpoints.test.js`, and `checks/reproductions/change-during-slow-scan-ends-expiry-as-unknown`.
