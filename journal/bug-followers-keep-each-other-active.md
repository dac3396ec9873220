# Followers that listed each other kept each other `active`

**Found by:** A model's reading of the code.

**Symptom:** While their validator was `stalled` but still sent blocks, they stayed `active` and healthy, although no upstream could accept a
submission. Without blocks, the stall timeout ended it.

**Cause:** A follower was `active` if any upstream claimed to be, also if that claim rested on its own.

**Fix:** A follower sends the random IDs of the followers on its shortest route to an active validator. An upstream whose route has the own ID counts
as `stalled`. A hop count would have to count up around the cycle first. It now [sends its other routes too](bug-follower-stalls-during-route-change.md).

**Test:** `followers_do_not_keep_each_other_active_behind_a_stalled_validator` in `crates/cli/tests/followers/routes.rs`.

**Cost:** One feed message at each change of a route. A chain of more than 64 followers is `stalled`.
