# Dialling from both sides

## Problem

Only the lower index of a pair dialled, so a validator behind a firewall never joined the earlier ones, and logged nothing. One timeout
also covered the name lookup and all IP addresses in sequence, so a silent first address or a resolver that takes 5 s failed every attempt.

## Simultaneous dials

| Option | Verdict |
|---|---|
| The newest session wins, as before | Each side can see another one as the newest, and both close |
| The session that the lower index dialled wins | It replaces a working session, which loses frames |
| The higher index dials only after a delay | The race becomes rare, but remains |
| **The lower index selects the first session, and no other until it fails** | Chosen: one more byte in the handshake, and no timer |

Only the last was built. If the higher index restarts without a reset, the lower one refuses it until a heartbeat fails or `peer_timeout`
passes. It had to wait for the same before, to dial again.

In one process on loopback, with 400 nodes of which 8 at spread indexes were connected to all others, both sides of all 3,164 pairs
dialled at once. Three runs on a busy machine connected in 3.3, 5.5 and 5.7 s, with no disconnection then or in the next 7 s. A full mesh
of 400 would exceed the limit on open files, and was not run. The test suite has a full mesh of 12, with two addresses each.

## Addresses

Attempts start 250 ms apart, and include the handshake, so an address that accepts and then stays silent is passed too. The lookup has no
timeout of ours, since any value fails for good on a slower resolver. It runs as its own task and its result is kept, so a client that
abandons a dial for another endpoint finds the addresses on the next one. The bulk connection follows to the address that answered, which
costs one round trip per session and halves the packets sent to a dead peer.
