# Only the first receivers hold a post-dated transaction

Both cases are open. A transaction over 4 s before its `valid_from` is gossiped once, and no later member or restarted validator pulls it. It is only `pending`, so nothing confirmed is lost.

## A replacement of the whole set

**Found by:** A model's reading of [the removal of a validator](bug-removed-validator-drops-submissions.md).

**Symptom:** One change replaced all four validators, and 20 of 20 accepted post-dated payments never executed. With one validator kept, all did. Each case ran once.

**Test:** The script `replaced-set-drops-post-dated-payments`.

## A rolling restart

**Found by:** A model tester of the core, in 2 of 2 runs on four shared cores. The last release has it too.

**Symptom:** Eight validators accepted 120,000 payments with one `valid_from`, and seven restarted in turn. The last holder's blocks needed a full repair, it was skipped, and 90,000 expired. With 60,000 all executed.

**Test:** The script `rolling-restart-expires-scheduled-payments`.

## A transfer to the restarted validator

A prototype needed no new message. When a peer's `Challenge` showed a start and the peer voted again, each other validator sent it the post-dated transactions of one part of the signers,
as a chain of signed gossip batches beside its ordinary ones, at up to 24 MB/s from all together.

| Script, with 120,000 payments | Without it | With it |
|---|---|---|
| Seven restarts, 20 shared cores | All executed, the last after 11.7 s | All executed, the last after 1.4 s |
| Seven restarts, 6 shared cores | All expired | All executed, the last after 3.8 s |
| Eight restarts, 8 shared cores | Not run | 1,110 expired |
| A replacement of the whole set, with 20 payments | All lost | All lost |

Each case ran once. In each run of the prototype with restarts, a round still failed, and a restarted validator was suspended.

It was not kept. Nothing acknowledges or repeats a part, so a sender that restarts next leaves its part incomplete, and the pools then differ. By reading, that can bring back the
[blame for restarted proposers](bug-restarted-proposer-blamed-for-scheduled-payments.md): a transferred transaction that arrives over 2 s after the observer's start no longer excuses a proposer that lacks it.
Also by reading, a faulty validator can repeat the transfer to itself with each new challenge, and matured transactions in a transfer delay their sender's current gossip. No test covered those cases.

## Other options

None was built, and the arguments are from reading.

| Option | Obstacle |
|---|---|
| The origin publishes them again in the new epoch or at their maturity | A removed origin cannot sign a batch, and a restarted one has lost them. A second copy of every schedule would also count against the origin's rate and its relay quota |
| The change waits for their maturity | Any client could then delay the removal of a stolen key |
| A new or restarted validator pulls a peer's post-dated pool | It needs a new message with its own limits, for up to 320 MiB, and an origin to charge. This is the option that would fix both |
