# Python gave a height at a time that was not final, without a warning

**Found by:** A model tester of the clients, as a gap of [an earlier fix](bug-height-at-time-of-lagging-endpoint.md).

**Symptom:** With a `max_block_age` of 60 s and a stuck only endpoint, `get_height_at_time` returned 4 instead of 27 after 16 s, and issued no warning.

**Cause:** The limit of the wait ended it with an answer that was not yet outdated. Python returns no header, and warns only of a read that the library tracks as outdated.

**Fix:** The library tracks that answer as outdated too. Rust and TypeScript return the header, which shows that it is not final.

**Tests:** `height_at_a_past_time_that_does_not_become_final_is_tracked_as_outdated`; the script `height-at-time-is-wrong-without-warning`.
