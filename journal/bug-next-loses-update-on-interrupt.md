# Ctrl-C during `next(stream)` can lose an update

**Found** by a model tester of the Python package, after the [fix for `receive_update`](bug-interrupt-loses-update.md). **It is still open.**

**Cause.** CPython runs a pending signal handler when the built-in `next` returns, after the stream has handed over the update. A `for` loop and `receive_update` have no such point.

**Possible fix, not made.** A check for signals after the conversion would narrow the window, but cannot close it.

**Test.** `checks/known_issues/next-loses-update-on-interrupt`.
