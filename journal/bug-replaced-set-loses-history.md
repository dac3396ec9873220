# Replacing all validators erased the history

**Found by:** A model tester, on the unchanged programs.

**Symptom:** After one change that replaced all four validators, the new ones restored a snapshot and became ready without the older blocks. Stopping the
removed validators, as documented, lost them.

**Cause:** Only members counted as possible holders. Removed validators were disconnected after 41 heights, or at the next change.

**Fix:** Every key that any set has had is a possible holder. Once a pass has skipped a height, the former validators that have not denied it may
connect. They are never reachable for block sync or manifests, and only their pages, heartbeats and change proofs are accepted.
A model tester then found that a running one refused the validators of later changes, so all may also connect for 41 heights after an addition.

**Test:** `crates/engine/tests/backfill_holders.rs`.

**Cost:** A validator that lacks a block which no member has is not ready until each former validator has answered or is in
`engine.sync.backfill_excluded_peers`. Until then a retired key can open a session.
