# A verified history by time omitted confirmed payments

**Found by:** Two model testers, of the record of requests and of the library, with honest nodes.

**Symptom:** A shop that polled with `from_time` missed up to 46 of 100 payments, and a range with `to_time` had later entries, also in CSV. A faulty node could
hide a payment at will.

**Cause:** The library converted a time to a height in one call, and read the page in another. "No later block yet" became an infinite lower bound, or no upper
bound, which holds only at the height of the first answer.

**Fix:** The conversion gives heights that enclose the range at every later height, and the certified block time of each entry decides whether it is listed. If
the page starts above the range, the library converts again. Accounts and orders, Python and the command line share that code.

**Test:** `range_by_time_is_exact_if_blocks_commit_after_its_conversion` and `cursor_above_the_range_gives_no_entry_outside_it` in
`crates/rpc/tests/end_to_end/history_ranges.rs`.

**Cost:** A second conversion and page if an entry commits after `to_time` between the calls.

**Also read:** The other reads of two calls. A book and its market, a long list of orders, a book stream and its snapshot, and the scan of an expiry each
either take their result from one call, or continue at the height of the first.
