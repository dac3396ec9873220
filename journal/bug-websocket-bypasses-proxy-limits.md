# Behind the shipped proxy, a WebSocket had no rate limit

**Found by:** Two model testers, of the connectors and of public bug reports.

**Symptom:** One client made 43,000 calls a second on one WebSocket to a follower whose limit is 500.

**Cause:** The proxy can count only HTTP requests, and the node saw only the proxy's address, which is exempt.

**Fix:** The proxy names each client by version 2 of the PROXY protocol, and the node applies all its limits to that address. It reads the header only from an exempt
address, which has no limit to evade. An HTTP header was rejected: a proxy that does not know it would pass on a client's forgery.

**Test:** `each_client_of_an_exempt_proxy_has_its_own_limits` and `a_client_cannot_name_its_own_address` in `crates/rpc/tests/end_to_end/rate_limits.rs`, and
`test_node_limits_the_calls_of_each_client` in `python/tests/test_tls.py`.

**Cost:** The new proxy configuration needs an upgraded node that exempts the proxy's address. An exempt proxy that forwards plain TCP without the header lets its
clients send one. They have no limits of their own there, but can use up those of another address.
