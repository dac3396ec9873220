# Client sessions in the simulator

**Problem.** The session rule was checked in a model without undecided ancestors, credit, followers, post-dating or clock skew. The simulator had all of the engine, but neither the library, nor RPC
submission, nor a follower. Most earlier order bugs were in those three.

## Running asynchronous code deterministically

| Option | Result |
|---|---|
| Model the server and the forwarder | Tests the model, and not the code that had the bugs |
| Rewrite both as synchronous state machines | A rewrite of working code, for a test |
| Spawn their tasks on a paused Tokio runtime | Tokio randomizes the wake order of a `watch` channel, and its seed is an unstable API |
| **Poll their futures in a fixed order, on a paused clock, in steps of 4 ms** | Chosen; the others were only reasoned about. A test requires equal traces for equal seeds |

Everything from a request's JSON to its response is production code. The crates gained a clock in `Backend`, and behind the feature `simulation` a connection without a socket and inline disk reads.
Read barriers, the follower's blocks and the scan of ID lists are modelled on the reference chain, and no server lacks history. Sessions are an option of a run, so earlier seeds keep their workload.

The admission window holds tens of thousands of transactions, which no run can afford to sign. A quarter of the seeds instead raise the cost of a transaction until a block holds four.

## Weaker designs

Seeds with the named violation, on four validators. These defects wrap the signing function, the boot state or the fee report, and CI requires that each is found.

| Defect | Violation | Seeds |
|---|---|---|
| `signs-again` | `double_payment` | 8 of 100 |
| `expiry-without-scan` | `wrong_outcome` | 9 of 40 |
| `unsigned-after` | `superseded_without_consent` | 31 of 40 |
| `skip-without-after` | `superseded_without_consent` | 23 of 40 |
| `no-skip`, `waits-for-unsubmitted` | `session_blocked` | 39 of 40 each |
| `no-trailing-cancel` | `order_open_after_cancel` | 13 of 40 |
| `renamed-orders` | `order_open_after_cancel` | 15 of 40 |
| `fee-check-ignores-sessions` | `honest_block_rejected` | 48 of 100 |
| `short-session-history` | `duplicate_transaction` | 3 of 100 |
| `record-ends-at-expiry`, only at a start | `duplicate_transaction` | 0 of 100 with random replays. It is found since runs also replay all that only the floor excludes |

No wrapper can weaken block validity, so these were temporary edits of the source, run once and not in CI. The first three ran with the behaviour `reordered-session`.

| Edit | Result |
|---|---|
| Validity has no upper bound | 29 of 40: a duplicate or a reordering |
| Validity ignores `after` | 10 of 40: `session_order` |
| The floor ignores undecided ancestors | 14 of 40: a duplicate, or the quarantine of an honest peer |
| The floor ignores the block time | 0 of 40 at first, because no window was long enough. With a successor that becomes valid as its session's record ends, 26 of 40 |
| The follower reports a refusal although a silent upstream has the transaction | 13 of 200 with pauses and crashes: `wrong_outcome` |

The model's variant with a counter does not apply, because the format has none.

## Finds

No run of the unchanged code showed a double payment, a reordered session, or an execution after `Expired` or `Refused`. All finds were in the library.

| Run, with all faults on 4 to 7 validators | Find | State |
|---|---|---|
| 13 of 300 seeds | A Byzantine validator kept accepting an unpaid payment, so no skip was signed, and the cancel behind it expired | Fixed: a cancel also passes accepted predecessors after a timeout |
| 1 of 2,000 | A cancel was reported as refused after the answers of one Byzantine node | Probably fixed: a missing predecessor no longer uses up the failovers |
| 1 of those 2,000 | In an overload, a skip passed a cancel that was 4.2 s old and that nodes had accepted | Cause unknown. It did not recur in two later runs of 2,000, with a changed library |
| 2 and 3 of 2,000 in those runs | After repeated steps of the clock, a cancel got no trailing cancel | Two of the last three pass since orders that are ahead are kept for longer |

**Open:** after a small step back, `valid_from` stays up to 5 s ahead of its usual value. If a larger step follows, the library compares only the time of signing with the clock, and misses such an order.
`order_between_two_clock_steps_gets_a_trailing_cancel` is expected to fail.

## Wrong checks

The first checker reported five things that were no faults: trailing cancels are batches; the 400 ms timeout is one tick shorter; a superseded order needs no cancel; the final cancel cannot pay if its order
was never placed; and three immediate retries all meet the same full pool. The last two relaxed the progress check, which now allows three attempts 2 s apart, but no expiry of a prepaid cancel.

An audit found that this excused any refusal. In 1,200 seeds with all faults, nodes refused a prepaid cancel twice, with `ChainStalled` and `RateLimited`. A verdict on the transaction itself now fails the run, unless a Byzantine node got it.
`final_cancel_needs_one_attempt_if_no_validator_is_faulty` also counted a cancel whose order never opened and whose account could not pay, as in seed 17 after a change of the router. No node may include that one, so it has its own counter.

A review found that this test ignored the violations of its runs, that the counter had no bound and included expiries, and that any RPC error but two counted as an unavailability. The test now requires no violation and at most two unpayable refusals in its 40 seeds, and only a stall, a lag, a lack of capacity or no answer excuses a refusal.
