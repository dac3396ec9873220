# Two lagging endpoints hid a current one

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** A read returned a state of 8 s ago, although a current endpoint existed.

**Cause:** The poll of all endpoints ended at the first block younger than `max_block_age`, which was too close to the answer to supersede it.

**Fix:** The poll publishes its newest block after each answer, and a read waits until a recent one supersedes its answer or the poll ends. A poll
that has seen a recent block is reused for 500 ms instead of 5 s.

**Test:** `a_current_endpoint_replaces_an_old_answer_although_a_lagging_one_answers_first` in `crates/rpc/tests/end_to_end/bounded_calls.rs`.

**Cost:** An old answer that nothing supersedes waits for the timeouts of silent endpoints. A stream that replays old blocks polls every 500 ms.
