# A node that was cut off denied a confirmed payment

**Found** by a model tester of the followers: a follower without an upstream answered `unknown` for a payment that was signed after its newest block.

**Cause.** Only the start of the stored history was compared with the window.

**Fix.** `unknown` needs a node that is `active`, and whose newest block is recent by its clock, because the phase of a resumed process is outdated
itself.

**Test.** `only_a_node_that_follows_the_chain_answers_unknown` in `crates/rpc/tests/end_to_end/negative_answers.rs`.

**Cost.** In a stall or a halt, a lookup that finds nothing is `ChainStalled`. For the 2 s until a node notices its isolation, `unknown` holds only up
to the `height` in the answer.

**Superseded.** A [read barrier](bug-denial-before-partition-is-noticed.md) has replaced the test of the block's age, and closed those 2 s.
