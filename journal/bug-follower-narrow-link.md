# A backfill never ended on a narrow link

**Found by:** A model tester, on the unchanged programs.

**Symptom:** At 625 kB/s a follower lost its connection in each page of 4 MiB, and requested that page again.

**Cause:** A frame had 5 s whatever its size, a response after 5 s was discarded, and the backfill waited 10 s for a page.

**Fix:** A connection stays open while 64 KiB pass in each 5 s. A late response is accepted, and the timeout of the backfill grows to twice what the
last part from that peer took, also between validators.

**Test:** `large_frame_times_out_only_below_the_minimum_rate` in `crates/follower/src/wire.rs`;
`backfill_ends_on_a_link_that_needs_longer_than_the_timeout_for_each_page` in `crates/engine/tests/backfill.rs`.

**Cost:** A peer that answers late on purpose can hold up a pass for 160 s, if no faster one has the height. Certificates then waited behind a page on the
one connection, which was [another bug](bug-follower-unhealthy-during-backfill.md).
