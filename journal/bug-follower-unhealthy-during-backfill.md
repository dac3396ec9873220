# A follower on a narrow link is unhealthy during its backfill

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `follower-unhealthy-during-backfill`
reproduces it.

**Symptom:** On a link of 625 kB/s, with the backfill limited to half of that, `/healthz` failed 50 of 138 times.

**Cause:** [Certificates wait behind a page](bug-follower-narrow-link.md) of 4 MiB on the one connection, for longer than the stall timeout of 2 s.

**Possible fix, not tried:** Send a page in small frames with certificates between them, or limit a page to a fraction of a second at
`backfill_bytes_per_second`.
