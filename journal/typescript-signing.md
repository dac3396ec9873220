# The signing clock and the signer queue in TypeScript

## Clock

An order keeps its ID, and a default `validFrom` never decreases or leads the chain, as in Rust (`vectors/clock.json`). That deleted the renamings, the trailing cancels and the order log. Three things are particular to TypeScript:

- Signing is asynchronous, so it can wait for the poll. Waiting signings of all sessions and clients run in the order of their calls, or a cancel could get a lower `validFrom` than its order.
- The clock is per chain ID, so a test network with a fast clock cannot lift the cap for another chain.
- The poll starts at the first signing, not with the client, because an open socket keeps Node.js from exiting.

**What failed.** The first version waited for every endpoint before it counted a block as new, because one faulty node can reveal old blocks one by one. With a clock 2 s fast and one frozen endpoint, the first payment took 4.05 s (`fast-clock-suspends-current-typescript-endpoints`).
It now waits only 250 ms for a suspended endpoint, and that payment takes 0.33 s. One that is frozen but not yet suspended still delays the first signing of a fast clock by its timeout.

## Signer queue

An external signer got concurrent calls when a window ended during one, and [a call that never returned](bug-typescript-waits-behind-unpaid-run.md#a-signer-call-that-never-returns) blocked its session. Each signer object now has one queue, for all sessions.

- A skip that is no longer needed at its turn makes no call.
- After 5 s, the next call starts. A skip then fails and is repeated, but the program's own call still takes a late answer, because a user may have to approve it.
- A fixed timeout would fail every skip of a signer that takes 6 s, so it is twice the longest answer, up to 60 s.

**Cost.** A remote signer with 50 ms per call signs 20 transactions a second, unless it declares `maxConcurrentCalls`. A `SigningKey` has no queue.

## A cancel expires in the queue

**Open.** A model tester found it behind 120 payments of a signer with 250 ms per call. `maxConcurrentCalls` avoids it.

Commit c0d1b610 let removals pass other calls, and that cancel took 0.5 s. It was reverted, because a second model tester found three worse results, each in 3 of 3 runs:

- A cancel with a short lifetime passed an earlier cancel of its session, which was then abandoned, so its order stayed open.
- The payments before another session's cancel inherited its priority, and delayed the renewal of a dead man's switch from 0.6 to 13 s.
- A revocation passed its own grant in another session.

The window is fixed at the call, so 23 of those payments expire too. If it were fixed after the wait, an order could get a later `validFrom` than a cancel that was called after it, by another signer or with priority, and would outlast that cancel.
