# A validator that was removed and added again denied heights from an old disk

**Found by:** A model's review of [the rule for former validators](bug-restarted-former-validator-never-denies.md). Only a test of the engine has shown it, and no real process.

**Cause:** With a disk of the time between the two changes, the node counted as a former validator until it had the later proof, and until the archiver's next step, which a hung archive delays by 30 s.
Its peers kept the denials of that time for the whole epoch.

**Fix:** The node checks its membership at each denial. A peer counts no denial of a member whose status shows an earlier epoch.

**Test:** `denial_of_a_member_counts_only_once_it_knows_the_epoch` fails without the fix.

**Cost:** While heights are missing and a connected member is an epoch behind, the backfill stays pending and repeats its pass every second.
