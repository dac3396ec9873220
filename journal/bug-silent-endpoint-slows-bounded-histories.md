# A silent endpoint slowed each history with a recent or future end

**Found by:** A model tester of the clients, as a regression of [an earlier fix](bug-library-history-ends-before-its-range.md).

**Symptom:** With a frozen last endpoint, a Rust or Python history up to the present time or a future height took 2 s, and the command 4 s.

**Cause:** The library waited for the latest block of every endpoint unless one had the end of the range, which on a healthy chain none has at that instant. The command line did the same before it.

**Fix:** While an endpoint is silent, the one with the newest block is asked again every 200 ms. The wait ends once that has the end of the range, or a block from after the start of the call,
since the silent one had no later block then. The command line uses the same function.

**Rejected:** Skipping suspended endpoints, because a new process knows none. Comparing the first answers with the local clock: with a slow clock, a lagging node would end the wait before a current one answers.

**Cost:** 200 ms beside a silent endpoint, and its timeouts in a stall or with a clock that is ahead. If the clock is slow by more than a node's lag, and every current node needs over 200 ms, the page ends at the lagging node's block, as its header shows.

**Tests:** `range_with_a_recent_or_future_end_waits_for_no_silent_node`; the script `frozen-endpoint-slows-bounded-histories`.

## The local clock is no evidence

**Found by:** A model tester of the clients. With a clock that was 60 s slow, a stuck first endpoint and current ones 250 ms away, `query history --csv` exited with 0 and lacked a payment, in 3 of 3 exports. A CSV file has no header that shows its end.

**Fix:** The comparison with the start of the call is deleted. Only a block that completes the range ends the wait early.

**Rejected,** by reasoning: requiring that the node's block advances, or is first older than the local clock. A node whose lag equals the clock's error, or a faulty one that serves old blocks in order, passes both.

**Cost:** Beside a silent endpoint, the first page of a range that ends over 2 s in the future waits for that endpoint's timeout again. A range up to the present still takes 0.2 s.

**Tests:** `range_waits_for_a_distant_node_although_the_local_clock_is_behind_the_first_node`; the script `slow-clock-and-distant-nodes-shorten-csv-export`. The test above is now
`range_whose_end_commits_during_the_call_waits_for_no_silent_node`, and its height is five blocks ahead instead of a million.
The case of a million is the expected failure `range_with_a_far_future_end_waits_for_no_silent_node`.

## Open

No rule without a clock ends that wait and keeps the promise that a page reaches `to_height` if any endpoint has it. In one execution, the first endpoint is current at height 100 and the second is frozen.
In another, the first replays old blocks at their original pace, and the second has `to_height` and answers just before its timeout. Until then the client receives the same messages in both, and in the second it must wait.

**Tried:** No wait if `to_height` is 100,000 above a block that the local clock shows to be recent. The read then returned at once, but the test still failed, because the page's block was older than the call.
It was not kept: by reasoning, a slow clock and an equally lagging node would shorten a page again.
