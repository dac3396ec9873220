# Python's `submit_change` can raise after the change has committed

**Found** by a model tester, in the client's code. In `python-change-raises-after-commit`, a proxy answers `getParameters` with
`NodeBehind` for 1 s after the change proof, and the call raises `NodeBehindError`. Without the proxy, none of five changes raised
on a healthy chain with 1 s blocks.

**Cause.** The binding reads the new parameters once after the commit, and does not retry within the call's timeout. Repeating the
call is safe.

**Possible fix, not made.** Retry that read until `change_timeout`.
