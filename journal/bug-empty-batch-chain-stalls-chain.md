# One Byzantine validator stalled the chain with empty gossip batches

**Found by:** A model tester of the peer protocol, with an added behaviour on one validator of four.

**Symptom:** It sent 100 messages a second with 1,024 empty batches each, chained behind a missing one. The engine threads of the others were 92% busy,
and committed 20 blocks in 30 s instead of 750.

**Cause:** Each batch with a lower `pending_predecessor_count` visited all 1,024 held ancestors, so a message of 89 kB cost a million lookups. The CPU
quota charged it 5 µs, and the inbox gave it the weight of a vote, so the engine handled 23 of them between two turns of the consensus lane.

**Fix:** An origin's batches may visit 50,000 ancestors a second; above that a count is ignored, and a later batch releases the chain. The CPU quota and
the inbox weigh a message by its batches. The same mistake was in `Pull`, which searches the origin's history, and in an unrequested `Ancestors`
response, whose 16 MB of headers the engine hashed: both are charged, and more than 512 headers are invalid.

**What did not work:** A release test in constant time needs a depth per batch. A discarded batch in the middle of a branching chain then relabels
its descendants, which the sender can force as often. A limit per sender would throttle honest relays for a Byzantine origin's batches.

**Test:** `chain_with_falling_counts_visits_a_bounded_number_of_ancestors`, `empty_batches_and_pulls_are_charged`,
`batch_takes_only_one_full_gossip_message` and `more_ancestors_than_one_response_holds_are_invalid`. With `jonquil-chaos node --behavior empty-batch-chain`
on busy cores, the chain now commits 475 blocks in 30 s with a longest gap of 0.3 s, and confirms all 10,200 transactions.

**Cost:** None is known for honest gossip, which `honest_gossip_is_never_throttled` checks. `Fragments` and `RepairReply` still cost the engine time in
proportion to their bytes, which only the link limits.
