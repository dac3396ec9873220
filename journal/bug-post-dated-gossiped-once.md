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

## Options

None was built, and the arguments are from reading.

| Option | Obstacle |
|---|---|
| The origin publishes them again in the new epoch or at their maturity | A removed origin cannot sign a batch, and a restarted one has lost them. A second copy of every schedule would also count against the origin's rate and its relay quota |
| The change waits for their maturity | Any client could then delay the removal of a stolen key |
| A new or restarted validator pulls a peer's post-dated pool | It needs a new message with its own limits, for up to 320 MiB, and an origin to charge. This is the option that would fix both |
