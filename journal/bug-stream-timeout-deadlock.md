# A stream timeout blocked a Python client

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** After `receive_update(timeout)` timed out during a reconnect, every other call hung.

**Cause:** The cancelled wait left the stream's future suspended while it held the lock for connecting.

**Fix:** Each stream has a task of its own, which no timeout suspends.

**Test:** `test_stream_timeout_during_a_handshake_blocks_no_other_call` in `python/tests/test_concurrency.py`.

**Cost:** None.
