# A path that dropped only large packets never fell back to TCP

**Found by:** A model tester of the peer protocol, with a firewall rule against UDP packets above 1,000 bytes.

**Symptom:** No link fell back, so `DatagramFallback` could not fire, and the chain fell from 196 blocks in 12 s to about 75. Each large frame waited for its timeout before it took TCP.

**Cause:** Any acknowledgement showed that the path works, and votes and probes are small. Only the probes of a link that had already fallen back had the full size.

**Fix:** The sender remembers a frame that timed out, until a frame with packets of at least its size is acknowledged. If a frame times out after the fallback delay, and only smaller packets
have arrived meanwhile, the link falls back. As before, only a full-size probe ends that. The wire format is unchanged.

**Rejected:** Full-size probes beside the frames. An acknowledgement echoes only the newest timestamp, so it does not show whether an earlier probe arrived.

**Test:** `path_that_starts_to_drop_large_packets_falls_back_and_recovers`; `lost_frames_of_a_size_that_also_arrives_cause_no_fallback` guards the other side.
In one run of the tester's script, all 12 links fell back, and the chain had 185 blocks in 12 s against 169 before the rule.

**Cost:** Two chance losses of frames with larger packets than all between them cause a fallback of one round trip.
