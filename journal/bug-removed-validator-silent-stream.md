# Streams on a removed validator went silent

**Found** by a model tester of the clients: an open account stream got neither payments nor an error.

**Cause.** Only a new subscription checked the phase.

**Fix.** A task watches the membership. A removal ends the streams and the waiting calls with `NodeBehind`, and closes the connections that wait for
confirmations.

**Test.** `a_removed_validator_ends_its_streams_and_confirmations` in `crates/rpc/tests/end_to_end/dispatch.rs`.

**Cost.** Clients of a removed validator must reconnect.
