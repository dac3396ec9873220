# A follower on a narrow link was unhealthy during its backfill

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal.

**Symptom:** On a link of 625 kB/s, with the backfill limited to half of that, `/healthz` failed 50 of 138 times.

**Cause:** [Certificates waited behind a page](bug-follower-narrow-link.md) of 4 MiB on the one connection, for longer than the stall timeout of 2 s.

**Fix:** Pages travel in acknowledged fragments, within a window that keeps the queue of the link at about 250 ms. Small frames alone would still fill
the buffers of the sockets and the link. Requests for blocks no longer wait behind those for pages.

**Test:** `a_page_fills_the_link_and_delays_no_certificate_by_a_second` in `crates/follower/src/feed/pages.rs`.

**Cost:** New feed messages. After a pause, the window needs a few round trips to grow. An upstream holds up to two more responses per connection.
