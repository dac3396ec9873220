# A history page timed out on a slow link

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** `query history --limit 1000` always failed at 20 Mbit/s.

**Cause:** The page had the timeout of a small answer.

**Fix:** It is a bulk read, like block contents.

**Test:** `a_history_page_may_take_longer_than_the_request_timeout` in `crates/rpc/tests/end_to_end/bounded_calls.rs`.

**Cost:** A second connection to the node.
