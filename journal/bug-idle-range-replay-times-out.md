# An account stream could not cross a long idle range without the index

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal.

**Symptom:** With 2,000 idle blocks, 2,000 active ones after them and 10 ms per disk read, `watch account` failed after 34 s on a validator that
stored every block.

**Cause:** No proof exists for the heights between two entries, so the stream is silent during its search. That search followed one link at a time,
and each new subscription started it again.

**Fix:** The search also bisects the range below its lowest known entry, since any entry that it hits skips all higher ones. The node remembers how
far each long search has come, and a repeated subscription continues there. An account with rare entries on a long chain can still need several
subscriptions; `rpc.account_index` avoids that.

**Test:** `a_long_idle_range_before_many_entries_takes_few_reads_and_fewer_when_repeated` in `crates/rpc/tests/end_to_end/account_streams.rs`.

**Cost:** After 16 steps, each step of a search reads three blocks instead of two. A table of up to 4,096 searches.

## A race in the test

It failed 1 of 300 runs on busy cores. The first stream reads on after its entry, and its search of a later gap replaces the one position that the node keeps per account, so the second subscription searched again.
With a pause of 300 ms between the subscriptions, 20 of 20 runs failed. The first stream now stops at a damaged block after its entry, and none of 20 does. The limits are the same.
Waiting for the index rebuild, a first guess, changed nothing.

## Searches of one account in different gaps

**Symptom:** That race was also a bug. After a search of a later gap, a repeated subscription read 84 idle blocks again, against a limit of 20.

**Fix:** The table is ordered by account and height. A search takes the lowest link at or above its own height, and replaces only the link that it has added in its present gap.

**Test:** `search_of_a_later_gap_keeps_the_progress_of_an_earlier_one`, which was an expected failure.

**Cost:** The 4,096 entries are per gap instead of per account. A full table first drops the links of finished searches.
