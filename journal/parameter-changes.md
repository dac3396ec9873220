# Parameter changes

## Problem

Assets, markets, the fee and the block interval were fixed at genesis. An exchange could list nothing, take no deposit, and an upgraded chain
could not adopt the shorter interval that streaming allows.

## Where a change lives

| Option | Result |
|---|---|
| A transaction with the approvals in its payload | Execution would need the validator set. 67 approvals take 4.4 KB of a transaction's 8 KiB, and those of 400 validators do not fit. It would pay the fee that it may have to repair |
| A field of the block's metadata that does not end the epoch | Up to 12 descendants are in flight under the old interval and window, and their proposers checked the old fee. Approvals would need their own replay counter |
| **A change that ends the epoch and keeps the set** | Nothing is in flight above it. Gossip, approval checks, proofs, storage and sync exist. A restored node and a client learn the interval from the proofs. It costs one unstreamed height and one of 4,000 epochs |

A change with two empty key lists was invalid, so the parameters follow those lists and every stored change keeps its bytes and its hash.

The window follows the interval. With the window of the genesis, a chain that began at 200 ms would keep 3 heights in flight at 80 ms, instead of 7.
Only the handshake's test `m + 2W <= h` spans two epochs, and it takes the window of the epoch that ended.

Consensus does not interpret the settings. Any other change voids an approval, so settings that `propose` found valid stay valid, and execution
ignores invalid ones.

## The fee in a running pool

A pool without a fee has no fee jobs. The execution worker reports the fee after a change or a restore. The first proposal of the epoch can precede that
report, so its draft is always checked. When the fee falls to 0, the pool keeps its jobs until a restart: otherwise a submission without a job would overtake
one with a job. The first version returned a reservation at a fee of 0 without adding it to the payer's sum, and the simulator hit the panic in 2 of 20 seeds.
With that fixed, 1,200 seeds with crashes, lost disks and Byzantine validators committed 1,330 parameter changes, and all passed.

## Supplies

| Option | Result |
|---|---|
| In the genesis state | Equal inputs would give another chain ID than before, and old chains would still need a scan |
| A scan at the first parameter change | A pause of a loaded chain, in proportion to its balances |
| **A scan in the first block of rules version 2** | It falls at height 1 or at an upgrade halt. 51 million instructions for a test genesis of 100,000 accounts |

Market `m` still trades asset `m + 1`, so a hold needs no lookup. An asset without a market leaves a gap in the numbers.

## Cost

Millions of instructions in all blocks of `execution_speed --account-count 100000 --fee 1`, by callgrind, in a build without LTO. "After" includes
[cancel deadlines](cancel-deadlines.md), of which these loads set none, and excludes the scan.

| Load | Application, before | After | With the roots, before | After |
|---|---|---|---|---|
| Built-in, 1,600 transactions a block | 6,066 | +0.9% | 12,611 | +0.5% |
| The same, and 20 batches of 100 replacements | 13,037 | +0.8% | 23,583 | +0.4% |
| A million orders placed, and three sweeps of 50,000 | 19,622 | +1.9% | 36,020 | +1.1% |
