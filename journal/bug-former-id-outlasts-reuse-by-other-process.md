# A former ID outlasts another process's reuse of the new ID

**Found by:** A model tester of the clients, with no fault and correct clocks.

**Symptom:** A replacement of order 1 by 2 is refused and expires. Another process with the same key places order 2, and the first one cancels it. Both orders are removed, with a plain `success`.
At commit e1ff64c6 only the Rust library and Python did that. **In TypeScript and the command line it is a regression**, which came with [former IDs](former-ids.md): there, a cancel of 2 never reached order 1.

**Cause:** Only an order that carries the former ID ends it, and another process signs none. An expiry does not end it, because the cancel of 2 must then still remove order 1.

**Open.** No rule of the chain alone can fix it. These two histories give the same open orders, and the same bytes of the cancel:

| After the replacement that never executes | The cancel of 2 must |
|---|---|
| Another process places order 2 | Spare order 1 |
| The process reprices 2. An earlier order 2 still rests, because its cancel was refused with the replacement | Remove order 1, which the process takes for order 2 |

If the other process's order has filled before the cancel, no order shows the reuse at all.

## Attempts

Both ignore the former IDs of a cancel if an open order has the cancel's own ID and a higher `valid_from`. Each ran 40,000 programs of the model of the renamings, and the same with another process that also places new IDs.
The figures are programs with a wrong result.

| That `valid_from` exceeds | Unchanged model: an order stays open | With the reuse: an order stays open | With the reuse: a kept order is removed |
|---|---|---|---|
| No rule | 0 | 0 | 23 |
| The `signed_before` of the former ID | 33 | 33 | 6 |
| The highest `signed_before` of the item | 11 | 12 | 9 |

Each leaves orders open that are removed today, also for a single process, as in the second history (seed 3314). An open order can fill, so neither was merged.

| Not built | Why |
|---|---|
| Forget a renaming at its verified expiry, or after a time | The cancel of the new ID then leaves the old order open, which is the bug that former IDs fix |
| The cancel states whether its process has replaced the new ID since | It separates the two histories. But it changes execution, both libraries and the command line's `.renamings` file, and covers neither a cancel-all nor an order that has filled |

**Workaround:** Keep the order ID, or give each process its own range of IDs.

**Tests:** `new_id_reused_by_another_process_spares_the_old_order` and `checks/known_issues/former-id-outlasts-reuse-by-other-process` are expected failures. `cancel_after_a_repricing_of_the_new_id_removes_both_orders` has the second history.
