# Validator set changes

## Problem

Every component named validators by their index in the genesis set: votes, certificates, reputation records, relay
groups, gossip streams, shard assignments, connections and quotas. A change had to renumber them without a halt, and
stay safe with early proposals, rolled-back disks and nodes that sleep through it.

## Options

Only the chosen design was built, so the comparison is by argument and not by measurement.

| Design | For | Against |
|---|---|---|
| A new engine per epoch | No stale state | Write sequence numbers, overlays, a restore in progress and the locked body must all be handed over. Messages need epoch tags |
| Append-only indexes with an active subset | One numbering | Election, topology, gossip, erasure coding and tallies all assume dense indexes, and each would need holes |
| **Dense indexes in the engine, append-only ones in the network** | The protocol crates are unchanged, connections survive, and the wire has no tag | The driver converts indexes; six components are rebuilt in place |

**Activation.** With activation at `h + 2`, pipelining never pauses. But the old set must then still decide `h + 1` after
the proof exists, so a node would need two sets at once, and a proof would not show where the old set's authority ends.
With activation at `h + 1`, a proof shows that its whole epoch is decided. A node that gets one can switch at once, however
far behind it is, and fetch the rest by sync. The price is one height without an early proposal.

**Epoch IDs.** The first sketch kept signing votes under the chain ID. After four validators add a fifth, three precommits
commit nothing, yet they are a quorum to a client that knows only the four. That needs no faulty validator, only an
observer. Signing under an epoch ID closes it, and also makes a stale verifier fail instead of guess.

**No epoch tag.** Signed messages carry a height, and the verifier records the epoch that it assumed for it. A node sends
the proof to each peer before anything of the new epoch, on the same connection, and the verifier applies it inside the
batch. Only gossip is ambiguous. In 150 simulated seeds with 274 changes, 37 batches were invalid and 16 relays were
suspended (crashes and partitions included).

## Measured

`docs/validators.md` has the method. Commit gaps in ms, from the block with the change on:

| Change | Gaps |
|---|---|
| Add | 162, **429**, 169, 171 |
| Remove | 235, **262**, 147, 149 |
| Rotate | 147, **173**, 308, 241 |
| Remove | 146, **362**, 148, 149 |
| Add a former validator | 212, **291**, 148, 151 |
| Rotate | 150, **168**, 153, 191 |
| Remove | 168, **374**, 232, 147 |
| Add a former validator | 152, **226**, 18, 162 |

The median elsewhere was 154 ms. The gains of sending the proof first and of publishing recent transactions again were not
measured by themselves. Nothing was measured above eight validators.

The simulator ran 15,000 seeds with 4 to 16 validators and 16,926 changes, and 40 seeds with 26 to 31 validators, without a
violation. They mixed changes with crashes, lost and old disks, pruning, partitions, liars and Twins. Removed validators still
ran after the healing then. With them stopped, 3,000 further seeds passed, and one needed an import of the proofs.

With the repeated handshake disabled, 700 seeds found nothing: the schedule needs a lost disk and a lagging old quorum at one
boundary. Only `engine/tests/epochs.rs` guards that rule, and the models do not cover epochs.

## What went wrong

- The start-up handshake bounds lost votes by `m + 2`. That is false across a change: a quorum of the old set can be at
  `h - 1` while the lost log voted far into the next epoch. The bounds now name their epoch, and the handshake repeats.
- A vote log that `jonquil recover` rebuilt named epoch 0 for its bounds, so after any change it would have counted as
  rolled back again. Found by reading.
- The simulator required every honest message to verify under the newest set. A node that has missed a change can hold a
  liar's vote for a later height under the old epoch ID, and return it in a handshake. It cannot know better, so the check
  now accepts what verifies under the sender's own history.

## Left as it is

- Reputation starts empty in each epoch, so a validator that is down gets turns again for a few heights.
