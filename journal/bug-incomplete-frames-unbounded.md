# Incomplete frames were limited only per peer

**Found by:** A model's reading of the journal; a test on real sockets confirmed it.

**Symptom:** Each Byzantine peer could hold 34 MiB of a validator's memory with two frames that it never completed: 1.1 GiB with 33 of them, and 4.4 GiB with 133.

**Cause:** The only limit was the size of one frame.

**Fix:** A peer has 2.5 MiB per channel, which holds every honest frame except a sync response. Larger frames share one limit per channel, and the excess closes
connections: those without an unanswered sync request first, then those with the oldest. To displace an honest response, 18 liars must each leave a later request
unanswered while it arrives, and the node then asks them last. The same liars now hold at most 505 MiB and 1,005 MiB.

| Rejected | Why |
|---|---|
| A frame waits for memory | Liars hold all of it, and a deadline that a slow honest link meets lets them do so for a minute |
| Evict the largest or the oldest frame | That is the honest block on a slow link, because liars can restart smaller frames |

**Test:** `incomplete_frames_are_limited_in_total_and_displace_no_requested_or_small_frame` in `crates/network/tests/mesh.rs`.

**Cost:** None without an attack, unless over 18 responses of the largest size arrive at once, after their requests have timed out. A session then ends and is dialled again.
