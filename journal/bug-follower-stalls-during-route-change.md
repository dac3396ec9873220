# A follower is briefly `stalled` while its neighbour changes its route

**Found by** a model tester of the followers.

**Symptom.** Three followers list their neighbours, and the outer two also a validator each. When its validator is killed, the first answers `ChainStalled`
for 0.1 to 0.5 s, although the middle one has a live route. In 3 runs of `follower-stalls-during-route-change`, 10 to 32 of 200 payments, sent 10 ms apart, were refused.

**Cause.** A follower announces only its shortest route, and [an upstream whose route has the own ID counts as `stalled`](bug-followers-keep-each-other-active.md).
Phases and routes travel with the heartbeats, every 250 ms. The middle follower needs one to learn of the failure, and another to announce its other route.

**Why it stays open.** It ends by itself, and the refusal can be retried. Sending each change at once would shorten it to a round trip, and has not been tried.
