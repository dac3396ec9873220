# Forwarded shards displaced votes from the send queue

**Found by:** A model's reading of the code; a test on real sockets confirmed the loss of the vote. No stall was shown.

**Symptom:** A Byzantine proposer can make a validator forward 2.25 MiB of shards per proposal. Two such frames filled the 4 MiB queue of a slow link, and the next
votes were dropped until a catch-up request repeated them.

**Cause:** All consensus frames shared one limit.

**Fix:** A frame of up to 64 KiB counts only the other small ones. Large frames are still dropped, and their announcement is then pulled.

**Test:** `large_frames_on_a_slow_link_displace_no_vote` in `crates/network/tests/mesh.rs`.

**Cost:** A consensus queue can hold twice its limit. A vote still waits for the queued shards, at most 6.25 MiB. Shards on the bulk channel would avoid that, but an
honest announcement would then wait for gossip in an overload.
