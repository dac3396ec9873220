# Polling with a timeout of 0 starved a Python stream

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** The stream fell ever further behind the chain.

**Cause:** The timeout aborted the task that received the next update.

**Fix:** The stream's own task receives up to 64 updates ahead.

**Test:** `test_polls_without_waiting_receive_the_blocks_between_them` in `python/tests/test_streams.py`.

**Cost:** The memory of 64 updates per stream.
