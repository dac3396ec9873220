# Skipping the region of a failed proposer

## Problem

When a region froze, five heights failed in turn, each after its parent had committed. The election needs `2 W + L + 2` heights to see an absence, and a
failed height takes 500 ms.

## Decision

From rules version 7, a failed round skips the proposer's region until an absence could show: 36 heights with 100 validators. The regions of the latest failures
come first, up to `f` validators in all. A region above `f` or below three members is never skipped, so one region, and sets of up to nine, behave as before.

The moved turns can lengthen a Byzantine run beyond `L`, from which the thresholds are derived. They therefore count no absence and no complaint. That delays the
absence of a dead region by up to one run, which the skip's length includes.

## Results

The election's tests run whole chains without a network:

| Case | Result |
|---|---|
| A region of 25 fails, at each of 100 heights | At most one failed round |
| `f` failures in sets of 1 to 7 and of 16, with equal, unequal and single regions | At most `f` failed rounds, and every live validator proposes again |
| 24 of a region's 25 fail every turn on purpose | The honest member keeps at least 12 of 25 turns in each 2,500 heights, and 80% over 20,000, because each failure doubles a suspension |

A prototype without the two exemptions lowered the worst window of a region's outage from 1,368 to 881 ms in `predict`.

**Wrong guess:** When a late censor among seven validators kept a turn in one seed, I blamed the skip of regions of two. Exempting them did not change that seed. The
exemption stays, because such a skip lasts five rotations and saves at most one round.
