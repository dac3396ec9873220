# Lying validators

## Problem

Fault tests need validators that lie, in the simulator and as real processes, without a fault switch in
the node. They must be strong enough that a pass means something.

## Decisions

**A wrapper around the production engine.** A separate implementation would drift from the protocol, and
switches inside the engine would ship. The wrapper needs four things from the product, none of which can
make a node lie: `Engine::find_block`, `Engine::get_schedule`, `Engine::import_own_vote` and
`Protocol::create_response_filter`.

**Importing forged votes.** An engine that sees a vote of its key that it did not sign stops signing, which
would turn each liar into a silent node after its first lie. The wrapper removes such votes from incoming
messages, but cannot remove one from a certificate of exactly a quorum. `import_own_vote` records it
instead; it can only make the engine sign less.

**No channel between accomplices.** They share a seed and the list of liars, and derive targets from the
height and round. For `split-brain`, each liar signs whatever an honest validator voted and sends it back
to that validator. That needs no execution of the second block, and works between processes.

**Splitting the honest prevotes with an invalid rival.** `hidden-quorum` needs a round in which only the
liars can complete the quorum. Withholding the proposal from some validators does not give one, because
they pull it from the voters. An invalid block that arrives first makes them prevote nil.

## Results

Development build on a shared, noisy machine; times are virtual unless stated.

| Run | Result |
|---|---|
| 48 behaviours, 300 seeds each, 4 to 16 validators, `f` liars, with the other faults | No violation or stall; every behaviour fired; slowest recovery 10.1 s (`stalled-sync`) |
| 7 behaviours, 8 seeds each, 64 validators | No violation or stall; slowest recovery 9.6 s (`stalled-sync`) |
| `split-brain`, 2 liars of 4, no partition | The checker fails 89 of 100 seeds |
| `split-brain`, 4 liars of 7, no partition | The checker fails 76 of 100 seeds |
| 10 processes, of which one each `mixed`, `request-flood` and `forged-sync`; 300 tx/s for 15 s | 4,500 of 4,500 confirmed; p99 1,050 ms of real time |

The seeds that do not fork were not analysed. Two behaviours cannot take effect in the smallest networks:
with 4 validators nothing is relayed, and in groups of fewer than three all shards are equal, so a shard
is valid under its neighbour's index. The test for `wrong-index` therefore also uses 16 validators.

## Defects found

All four came from reading the code, not from a simulated run: they need many liars, a long chain or real
threads. The first three have a test that failed before the fix; the fourth has a test of the new queue.

| Symptom | Cause | Fix |
|---|---|---|
| A node never syncs: 1,000 consecutive attempts went to 33 stalling peers | A manifest with a false chunk count makes honest chunks invalid, which gave the honest peers the maximum penalty. Penalties never ended, and ties went to the lowest offset | A penalty ends after 5 s, and the oldest penalty wins a tie |
| Liars can make a restoring node fetch the chain from height 1 | It asked 16 consecutive validators for manifests, all of which can lie, and a padded history verifies | It asks all peers |
| A validator's catch-up request goes unanswered | A liar that relayed its nil precommit several times used up its rate limit | Only the signer's own copy is answered |
| One peer can starve the sync requests of all others | One first-in, first-out queue, and a rate limit that counts requests, not bytes | Peers take turns, with 32 requests each |

## Open weaknesses

[slow-proposers.md](slow-proposers.md) describes the fixes for the six that the first review found. These remain.

- At 100 validators `split-brain` and `mixed` still give a confirmation p99 of 1.5 to 1.9 s.
- Each liar can spoil one turn before it is skipped, and again after each suspension.
- Liars that gossip junk and fill their blocks with it draw no complaint for omissions.
- Liars that hide more than twice the honest load from an honest proposer get it skipped. On an idle chain
  nine transactions are enough. At most `f` validators are skipped, so liars never get half of the turns.
- A liar that votes but drops relayed votes stays a relay, and costs the relay timeout whenever both
  relays of a group lie.
- Signatures on the bulk channel (sync responses, proposals on fragments) have no CPU quota.
- A relay can still charge a false origin with up to 2 MiB/s plus ten times the median relay's volume.
- More than a third of one group can raise the minimum age at that group's proposers, by at most 100 ms.
- After four collections without `f + 1` equal manifests, the largest group wins, and may be the liars', [until `f + 1` peers agree](bug-minority-manifest-prolongs-restore.md).

## Relays and origins that alter batches

Once provable liars are quarantined, `corrupting-relay` is the costliest behaviour on 100 machines, and it is not solved.
33 validators alter every batch that they publish or relay. One run of 120 s at 20,000 tx/s each:

| Build | Confirmed | Pulls per validator and second |
|---|---|---|
| With the congestion signal | 65% | 450 |
| And a quarantine for a relay whose copies differ from those of `f + 1` origins (`f70ca2a`) | 56% | 820 |
| Instead, at most 2 pulls a second per stream | 73% | 166 |

There were 552 quarantines, about one per honest validator and liar of its group. Origins elsewhere kept such a liar as a
relay, so its batches were probably lost whole. It also needed care across a set change, where one index names two validators (`9fa390e`). It was removed.
From reading the behaviour, the liars' own streams keep gaps open too.

What remains, from reading the code: a forged signature fails the whole verification batch, which is then checked singly,
and a third of the gossip arrives only by block repair. Signed batches would make an alteration provable to everyone.
