# A follower of a follower reordered payments in a fee hold

**Found by** a model developer of the scripts for open bugs, from a reading of the code and the journal.

**Symptom.** Through a follower whose upstream was a follower with four upstreams, the transfers of 10 and 12 of 25 newly paid accounts executed out
of call order, in two runs.

**Cause.** The feed does not carry the state of [the hold](bug-fee-hold-reorders-payments.md). The inner follower offered each refused transfer to its
upstreams in turn, while the first accepted later ones.

**Fix.** Forwarded transactions [name their predecessors](bug-follower-reorders-after-upstream-failure.md) through every tier, so the first upstream refuses the later ones.
A refusal for lack of capacity now also replaces another upstream's refusal for the fee, which may come from an older state.

**Tests.** `a_named_predecessor_is_passed_on_and_may_be_submitted_after_its_successor` and `an_overload_supersedes_the_fee_refusal_of_a_lagging_upstream`;
`checks/reproductions/fee-hold-reorders-behind-follower`.

**Cost.** None beyond that of the predecessors.
