# `/readyz` was 200 while a validator had blocks that the node lacked

**Found by:** A model tester, on the unchanged programs; the timeout by a model's reading of the documents.

**Symptom:** An archive joined the set, `/readyz` stayed 200 on the others, and replacing its disk lost the payments. The same followed after the only holder
had been down for 10 minutes.

**Cause:** One flag recorded that the search had ended. Neither a new member nor a new connection cleared it, and a timeout set it.

**Fix:** The search keeps the set of holders that have yet to deny. A connection adds its peer and starts a pass within 1 s, and a new epoch starts the
search again. Only `engine.sync.backfill_excluded_peers` ends the wait for a peer.

**Test:** `possible_holder_keeps_the_backfill_pending_until_it_is_excluded`, `connection_revokes_the_denial_of_that_peer_only` and
`new_epoch_revokes_every_denial` in `crates/engine/tests/backfill.rs`.

**Cost:** While a height is missing on all honest peers, one dead or Byzantine validator keeps `/readyz` failing until the operator excludes it.
`/healthz` is not affected. No rule avoids that: a silent peer without the block and the only holder during an outage send the same, so any timeout that ends one wait can lose the other's block.
A limit of 20 passes was tried. `backfill_of_a_lost_height_ends_although_a_peer_is_silent` then ends, but `possible_holder_keeps_the_backfill_pending_until_it_is_excluded` fails: the node is ready while a possible holder is down.
