# Reading the history of a retired epoch timed out

**Found by** a model tester of the [links for retired epochs](bug-retired-keys-forge-unlinked-block.md), which caused it.

**Symptom.** At a round trip of 150 ms, a page of 100 entries 2,500 blocks before the epoch's end failed on every run. A stream replayed one height per round trip.

**Cause.** The block with each entry's result was fetched after the previous one, and all of them and the headers shared one fixed timeout.

**Fix.** A page reports all its unlinked blocks at once, and they are fetched concurrently. A stream fetches results ahead. The timeout grows with the round trips that the links need.
An old expiry ended as `Unknown` for the same reason, so each header that arrives extends `expiry_timeout`.
Links that the node lacks come from the other endpoints.

**Tests.** `results_of_a_history_page_and_of_a_stream_are_fetched_concurrently`, `expiry_in_a_retired_epoch_outlasts_its_timeout_while_links_arrive` and
`links_come_from_several_nodes_if_none_has_them_all`.

**Cost.** A slow node can hold such a read for up to two minutes, and an expiry for 10 ms per height. Each process fetches the links again.

**Superseded in part.** A read now [needs links only in the last 64 heights](bug-retired-links-exceed-rate-limit.md).
