# A validator read one page from a slow bucket for each repetition of its request

**Found by:** A model tester of the archive, whose backfill from buckets of 100 kB/s had not ended after 400 s.

**Symptom:** It did end, after 444 s for 10 MB in `slow-archive-blocks-serving-thread` with a longer wait.

**Cause:** A page takes 42 s there, and the requester asks again in each pass, from 10 s on. The server queued every repetition, and read the page again for each before the next page. A follower never sends such a repetition.

**Fix:** Before the thread for pages sends a response, it drops that peer's copies of the request.

**Test:** `checks/reproductions/slow-bucket-repeats-page-reads` counts 4 reads without the fix and 2 with it. `removal_of_repeated_requests_keeps_the_others` covers the queue.

**What remains:** The same backfill takes 294 s, in one run, where the pages alone need 100 s. The archivers of that chain of 10 ms blocks use the same links, and a response between two passes is dropped; their shares were not measured.

**Cost:** None. If the response is lost, the next repetition is served.
