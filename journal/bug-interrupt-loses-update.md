# Ctrl-C dropped an update of a Python stream

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** A `KeyboardInterrupt` in `receive_update` skipped the payments of a block.

**Cause:** The update left the stream before the call returned, and a signal handler could raise during its conversion or after the native call.

**Fix:** A failed conversion puts the update back. The update is taken by reading an attribute, after which CPython runs no signal handler before the
function returns.

**Test:** `test_interrupt_at_any_point_loses_no_block` in `python/tests/test_streams.py`.

**Cost:** None. An interrupt in the caller's own code, after the return, is the caller's to handle.

**Successor.** The built-in `next` [needed another fix](bug-next-loses-update-on-interrupt.md).
