# Ctrl-C during `next(stream)` lost an update

**Found by** a model tester of the Python package, after the [fix for `receive_update`](bug-interrupt-loses-update.md).

**Cause.** CPython runs a pending signal handler when the built-in `next` has returned, and before the result is stored. The handler's exception frees the
update. No check inside the call can close that window.

**Fix.** The loss is detected instead. Each update of a blocking stream owns a guard that knows the calling frame and instruction. If the update is freed while
an exception leaves that same instruction, and nobody has asked for a later one, it returns to the front of the stream. An update that the caller has stored,
passed to a function or dropped is freed in another instruction or without an exception, and is not repeated.

**Tests.** `test_interrupt_after_the_builtin_next_loses_no_block` and `test_update_that_the_caller_drops_is_not_repeated` in `python/tests/test_streams.py`.

**Cost.** A few attribute lookups per update, and the stream retains its last one. The guard relies on reference counting, as CPython has it.
