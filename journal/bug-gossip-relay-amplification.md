# Byzantine origins filled the honest uplinks through the relays

**Found by** a model tester of the core.

**Symptom.** Two of seven validators sent 0.8 MB/s of expired transactions to each honest one. The relays multiplied that beyond their uplinks of 5 MB/s, and client transactions expired.

**Cause.** A relay forwarded any published batch to its group, at up to 256 MiB/s per origin. That limit had no relation to what the chain needs.

**Fix.** Each upload is a debt of its origin, charged before the signature check. Commits repay four times their bytes, in equal shares among the debtors, so the
content of a flood does not matter. Post-dated transactions count when they enter the pool. An origin also answers one peer's pulls of a batch at most four times.

**Tests.** `relay_uploads_a_bounded_multiple_of_the_committed_bytes_and_keeps_serving_other_origins`, `relay_serves_one_origin_whose_large_load_commits`
and `repeated_pulls_get_a_bounded_number_of_replies`.

**Cost.** Floods can still cause one burst of up to 32 MiB, and four times the upload of the honest load. During a flood, an honest origin above its
equal share of that is served by pulls.
