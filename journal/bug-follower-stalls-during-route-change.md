# A follower was briefly `stalled` while its neighbour changed its route

**Found by:** A model tester of the followers.

**Symptom:** Three followers listed their neighbours, and the outer two also a validator each. When its validator was killed, the first answered `ChainStalled`
for 0.1 to 0.5 s, although the middle one had a live route.

**Cause:** A follower announced only its shortest route, and [an upstream whose route has the own ID counts as `stalled`](bug-followers-keep-each-other-active.md).
The other route came two heartbeats later.

**Fix:** A follower announces the eight shortest routes through each upstream, so its neighbour has the other one before the failure. A change is sent within 20 ms.
An upstream whose shortest route has the own ID still gets submissions last, because it would send them back. The messages of the feed are unchanged.

**Test:** `follower_announces_the_route_through_each_upstream` in `crates/cli/tests/followers/routes.rs`.

**Cost:** Up to 64 small messages at each change of the routes.
