# Resuming after more than `f` lost vote logs

## Problem

A validator without its vote log needs answers from a quorum of others, and then signs nothing for two heights. With `f + 1` such
validators no quorum answers, and none could commit those heights. The chain stalled for good, and the only way out was a new genesis.

## Options

The first three were rejected by argument, with four validators of which A and B lost their logs. They were not run.

| Option | Result |
|---|---|
| Give A and B empty logs | Forks. A, B and C committed a block and told a client; C is locked, but A, B and D are a quorum for another |
| Also copy the highest lock | Forks. D precommitted another block in round 0, and the commit was in round 1. A and B start at round 0 and complete D's precommit |
| Also record a nil precommit in the highest round `r` | Can stall. If C and D wait for prevotes in `r`, they never precommit there |
| **Copy the highest lock, and record a nil prevote in `r + 1`** | Chosen |

## Argument

Take the logs of `n - quorum + 1` validators, after every node has stopped, and let `(h, r)` be their newest vote. They intersect every
quorum, so:

- No certificate exists above `(h, r)`. A lost vote there is in no certificate, and ended with the memory of the stopped nodes.
- Height `h - 1` is committed, and durable at a validator that voted at `h`. The rebuilt log signs nothing up to it.
- If a block committed at `h`, one of them precommitted it, and so their highest lock is for that block. Tendermint's locking rule then
  holds for the rebuilt validators too.
- If that block changes the validators, the next set may have gone on without them. The logs must then intersect its quorums too.

The signer refuses every position before its newest vote, and the round machine resumes from that vote, so the engine needed no change.
`f + 1` votes in `r + 1` make the others skip to it.

This tolerates crashes only: a validator that exports an old log ([as opposed to an old file](vote-export-nonce.md)), or keeps a lost vote and uses it, is outside the argument. That is why
operators run it, and the node does not.

## Evidence

A test of four processes loses two homes, sees the stall, runs the commands and checks every balance. A unit test covers the choice of
the lock. The simulator and the model do not cover the procedure. Offline tests cover set and parameter changes.
