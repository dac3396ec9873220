# A validator on busy cores never caught up

**Found by:** A model that ran the follower tests beside busy loops ([tests-under-cpu-load.md](tests-under-cpu-load.md#what-still-fails)).

**Symptom:** A validator with an empty disk that shared its core with 18 busy loops synced 19 blocks a second, while the chain committed 21. It never voted, although it could keep up once it was at the tip.

**Wrong guess:** The low priority of its execution thread. That had become normal, and the bug remained. With all four validators on the busy cores it did not show either, because the chain slowed too.

**Cause:** Sync executed a block only after its parent had committed. Each block so waited for the scheduler twice, for the execution thread and for the engine, however little work it was. Voting has a whole window in flight.

**Fix:** A validator executes the synced blocks of one window on the overlays of their parents. Each still commits only with its own certificate and result. That ends at a change of the validators, and does not apply
to a retired epoch or a follower, which keeps no second copy of the state.

| Busy loops on its core | First vote before | After |
|---|---|---|
| 12 | 30 and 45 s | Not run |
| 18 | None in 60 s, with a growing lag | 3 and 5 s |

**Test:** `synced_blocks_of_one_window_are_executed_without_waiting_for_each_other` and `checks/reproductions/starved-validator-never-catches-up`.

**Cost:** Sync holds up to a window of overlays, as voting does. The blocks of earlier epochs are still executed one at a time, but their number does not grow.
