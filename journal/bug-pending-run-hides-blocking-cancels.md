# Nodes call a run of unpaid cancels pending that no block can include

**Found by:** A model tester of the fix for [a long unpaid run](bug-cancel-waits-behind-long-unpaid-run.md).

**Symptom:** A maker sends a bid that holds its whole balance, 40 cancels of orders that are no longer open, and the cancel of a resting order. That cancel took 2 to 9 s, against 0.12 s with e1ff64c6.

**Cause:** A proxy before each of four nodes showed this:

| Time | Event |
|---|---|
| 0.15 s | A resend evicts the first 24 cancels. The last 16 stay pending, because the payable cancel covers them |
| 0.25 s | Three nodes have called the 24 blocking, and the client skips them |
| Until 2.0 s at least | The skip would be the 17th dependent, so the node refuses it. It answers `pending` for the rest, which has a gap before it |
| 3.3 s | The pools have dropped the rest at their gap timeout. Three nodes refuse it, and the client skips it |

So a node's answer to a call depended on what it had kept of the run. Between skips and unpaid orders, a resend evicted nothing, because only a session's first entry was reviewed, and none behind a skip of the call.

**Fix:** A resent transaction that has failed a fee check is evicted, and admitted anew with a fresh balance, in three more cases:

| Case | Where |
|---|---|
| Only skips and unpaid entries precede it, and no successor covers it with the whole run | `review_resent_fee`, which now also sees a transaction behind a skip of the call |
| It, or the run of dependents before it, follows a gap | `evict_unpaid_successor` |
| It is a removal behind a skip that would enter the pool, and its run follows a suspended entry | The same. It follows the signature check, so a forged or outranked skip evicts no covered removal |

A run within the limits is admitted again if the call has its successor. The conditions of a skip are unchanged.

The Rust router no longer counts the resends behind an invalid removal toward `max_send_count`. An order that had used up its sends was missing from the calls, so no node could call the cancel before it blocking.

Latency of the payable cancel, on four validators and a busy machine:

| Before it | Before the fix | After |
|---|---|---|
| 40 cancels | 3.3 s in the trace | 0.2 to 0.8 s, 32 makers |
| 20 pairs of a bid and its cancel | 1.3 to 1.5 s, 30 makers | 0.6 to 0.8 s, 3 makers |
| 12 to 60 pairs | | 0.1 to 0.6 s, 120 makers |
| 400 pairs | 1.6 and 1.7 s | 0.7 s, and 1.2 s through followers |

**Wrong guesses:** The first version evicted only removals. Pairs then took up to 5 s, which was worse than before: an unpaid order that was still pending covered the evicted cancels at their new admission.
The second stopped at an abandoned order that the pool still had. Each failover then freed one pair while the router's backoff doubled, and one maker in four took 0.9 to 4.9 s.

**Regression:** The third case at first evicted any dependent behind a new skip. A model tester resent a skip and a covered cancel, without its successor, to one validator, at no fee.
That validator lost the cancel and could not propose the successor, so the others skipped it: it proposed 4 to 16% of the blocks. The eviction now needs a suspended entry before the run, which no block of this pool can then include, and the share is 25%.
A condition on the limits alone would not do, because a client can send a run of exactly 16. The tests are `new_skip_evicts_no_removal_that_a_block_can_include` and `checks/reproductions/resent-cancel-gets-honest-proposer-skipped`.
By the code, and untested: a pool can still evict a cancel behind a gap or a suspended entry, and then get only the skip by gossip from a pool that has kept the cancel.

**Cost:** The verdicts of three nodes take longer than the single refusal of e1ff64c6. A short run that is admitted anew is gossiped again. Each submission in a session costs one more lookup by ID on a chain with a fee.

**Test:** `resend_of_a_run_above_the_limit_is_refused_including_its_pending_end` and the tests after it in `crates/mempool/tests/pool/dependents.rs`, `cancel_that_is_resent_behind_a_new_skip_is_audited`,
`resends_behind_an_invalid_cancel_do_not_count_toward_max_send_count`, and `checks/reproductions/cancel-waits-behind-consecutive-unpaid-cancels`. The verdict of the script depends on speed, so CI does not run it.
