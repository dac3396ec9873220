# An `OPTIONS` handshake passed the proxy without a token

**Found by:** A model tester of the connectors, on the unchanged programs.

**Symptom:** `OPTIONS /rpc` with the headers of a WebSocket handshake got `101 Switching Protocols` through `deploy/haproxy.cfg`, and then all of RPC.

**Cause:** The proxy forwarded every `OPTIONS` request as a CORS preflight, and the node tested for an upgrade before it looked at the method.

**Fix:** The node upgrades only `GET`. The proxy answers a preflight itself, so it forwards no request without a token, also to a node of an older version.

**Test:** `only_get_opens_a_websocket` in `crates/rpc/tests/end_to_end/envelopes.rs`, and `test_no_request_without_a_token_reaches_the_node` in
`python/tests/test_tls.py`.

**Cost:** The proxy's configuration repeats the node's four CORS headers.
