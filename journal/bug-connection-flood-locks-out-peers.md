# One address could lock out validators and followers

**Found by:** A model that read the project's records for open bugs.

**Symptom:** A peer port closed its oldest pending handshake once about 130 were open. A distant validator needs two round trips, so a few hundred connections a second from one host
closed each of its attempts. One host could also take all 16 connections of a feed.

**Cause:** Both limits counted connections without regard to their source.

**Fix:** The peer port closes the oldest handshake of an address that has more than all peers together can have, four each, and otherwise the oldest of all. A full feed closes a connection of the address with the most, if that has at least two more than the new follower's.
An IPv6 address stands for its /64 network.

**What failed:** The first fix always took the address with the most handshakes. A validator dials two at once, so beside addresses with one each, any new connection closed its attempt: 50 connections a second,
harmless before, kept it out for good. A model reviewer found that.

**Test:** `flood_from_another_address_evicts_no_pending_handshake`, `slow_flood_from_many_addresses_evicts_only_its_own_connections` and `follower_connects_to_a_feed_that_another_address_has_filled`.

**Second fix:** A model tester measured that 12 addresses still sufficed with four validators, and two with 33. Each peer now has four reserved handshakes for the IP addresses at which this node dials it, which nothing evicts.
`flood_from_many_addresses_evicts_no_pending_handshake` now lists the peer's address. The reservations add up to four sockets per validator.

**Limit:** A connection is anonymous until its handshake ends, and a feed has no keys. Enough addresses therefore still take all 16 connections of a feed, and evict a validator that dials from an address that its peer does not list.
Only a firewall or `feed.allowed_addresses` tells those from peers. `flood_from_many_addresses_evicts_no_handshake_from_an_unlisted_address` is expected to fail.

**Cost:** Followers that share an address can lose all connections but one while a feed is full.
