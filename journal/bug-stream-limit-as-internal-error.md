# The 1,025th stream on one endpoint fails as `InternalError`

**Found** by a model tester, in the client's code. In `stream-limit-as-internal-error`, the first poll of that stream raises
`InternalError` with the hint `otherNode`. Its message does name the limit.

**Cause.** The node answers -32006 without `data`, and `convert_error_object` in `crates/client/src/connection.rs` maps every such
error to `InternalError`.

**Possible fix, not made.** Map that code to `RateLimited`, as for `client_subscriptions`.
