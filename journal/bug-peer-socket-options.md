# Five faults of the peer sockets

| Fault | Cause | Fix |
|---|---|---|
| One lost packet ended an idle bulk connection | `TCP_USER_TIMEOUT` (5 s) counts from the last received packet once a keepalive is out, and the first keepalive came after 15 s | The dialer sends an empty frame every 15 s, which TCP retransmits. A keepalive below the timeout would have needed seven times the packets |
| BBR's pacing survived the switch to CUBIC | The algorithm was selected after connecting | It is selected on the listener, and before `connect` |
| Validators with IPv6-only names never connected | A host name gave a listener on `0.0.0.0` | `[::]`, without `IPV6_V6ONLY`. An explicit `0.0.0.0` keeps its meaning, since a firewall may cover only IPv4 |
| On a busy machine, a page of change proofs was sent twice | The dialer dialled again before its page was handled, and the node stated the engine's epoch, which lags further | The listener closes after handling the page, and states the epoch that it has verified |
| With 32 mesh tests on two busy cores, 22 of 80 runs failed | Starved threads missed the fixed 5 s of a handshake, and each retry added work | Handshakes follow `peer_timeout`, and grow with the validator count. Tests that are not about that timeout raise it. Then 0 of 80 failed |

**Tests.** `closed_receive_window_ends_no_session_before_peer_timeout`, `rejected_dialer_delivers_its_proofs_within_the_limit_and_gets_no_session`, and those of `crates/dial`.
The loss of one packet and the IPv6-only names need root, and were checked by hand in network namespaces.
