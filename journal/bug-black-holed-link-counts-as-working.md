# A validator that could send no large packet was ready

**Found by:** A model's review of the health checks. A firewall rule that dropped one validator's outgoing peer packets above 1,000 bytes then showed it on four real processes.

**Symptom:** That validator accepted payments, and none of them confirmed. `/readyz` was 200 on all four, with two failures to a stall. After the stop of another, the chain fell from 11 blocks a second to 1, and was mostly `stalled`.

**Cause:** A connection with a lost large packet timed out after 5 s, as it should. But the handshake had only small packets, so the link was back after 100 ms, and votes passed meanwhile.

**Fix:** Each side sends 1,500 bytes of padding in the handshake. Such a link therefore stays down after its first timeout, and every health check and alert sees that.

A model reviewer noted that this misses a path between hosts with jumbo frames that drops only packets above, for example, 8,500 bytes. The padding is now 9,216 bytes, which still fit the initial window, or 37 to 55 kB per session.

**Rejected:** Reading the retransmissions from `TCP_INFO`. Each new connection forgets them, and only the sender would know.

**Test:** `path_that_drops_large_packets_in_one_direction_carries_no_session`.

**Cost:** Version 6 of the validator messages, and 6 to 9 kB per session. Such a validator no longer votes. An idle chain notices the fault only at its first large message.
