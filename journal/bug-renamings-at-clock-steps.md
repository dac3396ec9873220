# Renamings at steps of the clock

**Found by:** A model tester of [former IDs](bug-former-ids-second-version.md), the simulator and the model of the renamings.

| Case | Symptom | Cause |
|---|---|---|
| `slow-clock-disables-former-id` | The cancel of the new ID missed, after a renaming with a clock 10 minutes slow | Its `signed_before` was below its order |
| `ahead-replacement-removes-later-order` | A cancelled renaming, signed 15 s ahead, executed on a later order with its old ID | That order had the lower `valid_from` |
| Seed 301313 | The cancel missed an order of the previous process | A replacement that kept the new ID had lowered `signed_before` below that order |
| Program 28116 | The cancel missed an alias | `signed_before` was lowered to the time of the order that ended the alias |

**Cause:** A former ID is exact only if its bound is above all earlier orders with the old ID, and above no later one. `valid_from` is the only order that the chain has. The library overwrote the bound by each reading
of the clock, and signed orders for which no such bound exists.

## Options

| Option | Verdict |
|---|---|
| A logical time in the payload, which the chain uses in place of `valid_from` | It would replace trailing cancels. But a cancel-all would void the orders of other processes, and of the same after a restart, for as long as the step. It must be bounded for that, so far steps would remain a special case. Not built |
| A cancel voids a future time | Each order of the signer then reads all pages of the cancel log since that cancel, up to `cancel_log_limit`. Not built |
| The exact `valid_from` of the order | The signer does not know which of its replacements have executed, nor the orders of another process |
| Post-date the later order | It would execute up to 2 minutes later, at its old price |
| The age of a renaming by the monotonic clock | A suspension looks like the correction of a slow clock, and moves the bound above later orders. Commands share no such clock |
| **Refuse what has no exact bound, and keep a bound for each side of a far step** | Adopted |

## Fix

- **Up to 125 s, both sides of a step can execute.** An order that would take the old ID below the renaming or its bound is refused at the signing, with the delay. The documents had forbidden that reuse. Only an order that takes the new ID still lowers a bound.
- **Beyond that, only one side can, and the signer does not know which.** A renaming keeps a bound for each side, and a transaction states the one of its own reading. On the lower side it lies directly before the first signing there, and on the upper directly after the last.

The readings `signed_at` and `max_signed_at`, and the moves by orders with the old ID and by replacements of the same order, are deleted.

**Wrong guess:** One bound that moves down at the step and back when the clock returns. The model failed at its 15th program: a second fast reading restored the bound, and the next step left it above later orders.

**Test:** `renamings/wrong_clocks.rs`, `former-ids.test.js` and both scripts. The second now repeats a refused signing after its delay, and has the same verdict. The model also signs with a slow clock, and again combines a fast one with another process.
It passed 60,000 programs.

**Cost:** A new error of signing, for at most 125 s after a step back. Each signing of a signer with unconfirmed renamings visits all of them.

## What remains

Each has an expected failure in `wrong_clocks.rs`. In each pair the process makes the same calls with the same readings, so no rule at the signing serves both.

| The library serves | It fails |
|---|---|
| Another process places order 1, and a renaming with a fast clock follows | The renaming comes first, and the order before this process signs again. The cancel removes that order |
| A renaming with the correct clock, a long pause, and another process reuses ID 1 | Another process places order 1, and this one has only signed with a slow clock since. The cancel misses |
| A renaming with a fast clock, an order with its old ID, and a pause of 10 minutes | A renaming with the correct clock, and that order with a slow one. The cancel misses |

A monotonic clock would separate the first two pairs, and the order's receipt the third. Neither was built. After a restart, the new process knows nothing of a step: the three `new_id_by_another_process` tests there show the cases that the simulator exempts.

`OrderIdInUse` also needs the process that signed the renaming. Any other signs an order with the old ID, and the waiting renaming replaces it: `old_id_reused_by_another_process_is_spared_by_a_renaming_that_is_ahead` is its expected failure.
The model exempts a slow clock at a place or a renaming that takes either ID, but not at a replacement that keeps its ID. A review of the tests found both gaps.
