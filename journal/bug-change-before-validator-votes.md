# A change during a validator's start stalled the chain

**Found by:** Failures of `set_changes_under_load_without_a_halt` under CPU load, which a wait in the test then hid.

**Symptom:** A key rotation committed while another validator of four was starting. Until that one had connected, the others refused submissions with `ChainStalled`.

**Cause:** A proposer included a change at once, although the validators that were voting made no quorum of the next set.

**Fix:** It includes the change once the remaining validators that vote are a quorum of the next set, or all vote, and after 10 s in any case, because the added ones may be running.
This is proposer policy: the validity of a block is unchanged.

**Test:** `change_waits_up_to_ten_seconds_for_the_remaining_validators_to_vote` in `crates/engine/tests/signing_guard`. The set change test has no wait after the start.

With 12 copies at once on five busy cores, 1 of 48 runs had `ChainStalled` refusals without the delay, and none of 48 with it. One further run of each series failed from the load: one with
`QueueFull`, and one in which the rotated validator synced no faster than the chain's 20 blocks a second. The second is not traced; its execution thread runs at nice 5.

**Cost:** A change whose quorum needs an added validator takes 10 s longer while a remaining validator is down.
