# Padding from one endpoint blocked a stream

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** An endpoint withheld notifications and sent 2 MiB/s of other data, and the stream neither moved nor failed.

**Cause:** Any bytes on the connection extended the deadline, for up to 512 MiB.

**Fix:** With several endpoints, the extension ends at the lag for which a node is left, 8 s or 16 s. It doubles each time that every endpoint has
failed. The wait also survives a cancelled call.

**Test:** `a_stream_leaves_an_endpoint_that_sends_only_other_data` in `crates/rpc/tests/end_to_end/bounded_calls.rs`.

**Cost:** An update that takes longer than that on every endpoint is requested several times before it arrives.
