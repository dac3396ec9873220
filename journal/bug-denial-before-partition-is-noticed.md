# A node denied a payment until it noticed a partition

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `denial-before-partition-is-noticed`
reproduces it.

**Symptom:** A follower whose link discarded all bytes answered `unknown` for a confirmed payment until 2.0 s after the cut.

**Cause:** Since [the first fix](bug-cut-off-node-denies-payment.md), `unknown` needed the phase `active` and a recent block by the local clock. Both
last for seconds after a partition. A refusal for a contested nonce needed no search at all.

**Fix:** Each such answer follows a [read barrier](../docs/protocol.md#read-barrier), and a second search. The test of the block's age is gone.

| Option that lost | Reason |
|---|---|
| Wait for a block that is newer than the call | It trusts the clock, and takes a whole block interval |
| Unsigned claims, which an upstream sums up for its follower | A follower that takes the first answer is deceived by one lying upstream, and one that waits for all is blocked by one silent upstream |
| Claims of the certified height | A certificate may be known to one node only, whereas a quorum knows its own precommits |

**Tests:** `an_active_node_denies_no_transaction_that_was_confirmed_before_the_call` in `crates/rpc/tests/end_to_end/negative_answers.rs`,
`crates/engine/tests/signing_guard/read_probes.rs`, `crates/follower/src/read_barrier/tests.rs`, `a_byzantine_upstream_neither_passes_nor_blocks_the_barrier`,
and `crates/cli/tests/followers/read_barrier.rs`.

**Cost:** New validator and feed messages. `unknown`, and a refusal for a used or contested nonce, take a round trip to a quorum and the commit of the
heights that it has precommitted. A node that lags by more than 1.25 s answers `NodeBehind`. No other answer waits, and no probe is sent without a
waiting call. Under a flood of lookups on all validators, each signs and verifies at most 1,000 claims a second.
