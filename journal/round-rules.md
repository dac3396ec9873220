# Round rules, election and signing

## Liveness without forwarding every vote

Tendermint assumes that whatever one honest node receives reaches all. Forwarding every vote costs n³ frames.

The first plan was round certificates, as Malachite has. It fails after a restart of everyone: a validator that skipped
to round 5 without precommitting in round 4 has lost its certificate, and with `f` others down, the two left in round 4
never see a quorum of precommits. Persisting the certificate would put it in every vote log frame. Instead a vote at a
later position counts toward the "any quorum" timeouts. That alone lets liars keep honest validators one whole round
apart, so a validator that is behind also asks for the newest vote of each validator. No further structure is needed, and
memory for future rounds is one vote per validator.

## Shortcuts only in early rounds

Skipping a timeout on nil votes is always safe, but liars can show the nil quorum to `f + 1` validators only, never the
next proposer, and so fail every round. All shortcuts therefore end at round 6.

At first only a quorum of nil prevotes ended a round early. A proposer that dies mid-send splits the prevotes instead,
and the round then waited for both vote timeouts: the longest commit gap was 1,389 ms at 100 validators. Now any wait ends
once more than `n - quorum` votes of its step are nil. `benchmarks-0.1.0.md` has the figure with it.

## Reputation in the block

The schedule needs history. Deriving it from the last W headers makes a restart and a snapshot carry W headers, and a
failed round's proposer depends on the schedule of that height, recursively. Each block instead carries the whole record,
which voters recompute from the parent's. Two blocks then suffice, and suspensions can double without limit on W.

A block includes the certificate of its grandparent, not the newest one. The parent's certificate is only a few
milliseconds old when the next proposal is due, so it would lack the far regions and mark them absent.

## Two fsyncs in sequence

A signed message waits for its block log record, then for its vote log frame. Running them in parallel saves one fsync,
about 0.5 ms, when a prevote directly follows a commit. But a crash could then leave a precommit in the vote log whose body
was never stored, and the restarted node would send it again. Not measured; chosen for the simpler invariant.

## Block size

On a starved machine (16 validators, 0.58 cores each), a backlog made blocks of 19,600 transactions on average, which took
longer, until 17 rounds failed and 47% of the load confirmed. A proposer now limits its block to the median of what it
recently processed in 150 ms. The first version counted repair round trips as work and stuck at the minimum
(`journal/scenarios.md`).

## Resends

After a 7 s stall of 16 two-core validators at 20,000 tx/s, the backlog did not drain for 100 s and 99,000 transactions
expired. Every transaction older than 1 s went to further nodes, which multiplied the RPC load. The client's timeout now
follows its median latency. A mean was rejected on paper: with a third of the nodes dropping submissions, twice the mean
settles at 2.5 s. The gain was not measured by itself.
