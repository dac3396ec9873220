# Repair

## Problem

About 30% of validators may lack a scattered 5-10% of a block. Such a miss touches almost every fragment, so repair is by
transaction. It must not load the proposer or cross regions when a neighbour has the transaction, and a third of the
peers may lie.

All figures come from `benches/network.rs`: virtual time, 100 validators in four regions, 8,000 transactions, 1 Gbit/s
uplinks, no TCP and no CPU time except signature checks. They are deterministic, and are not yet confirmed on sockets.

## Options

Each cell is the last commit in ms / the proposer's upload in MB.

| Misses | Peers first (chosen) | `repair_from_proposer_only` | `skip_fragment_broadcast` |
|---|---|---|---|
| None | 191 / 2.60 | 191 / 2.60 | 191 / 0.56 |
| 30% lack 5-10% each | 192 / 2.60 | 252 / 7.23 | 192 / 0.56 |
| 30% lack the same 10% | 192 / 2.60 | 256 / 8.72 | 192 / 0.56 |
| One group lacks 5% | 238 / 2.60 | 254 / 5.18 | 238 / 0.56 |
| Only the proposer has 5% | 428 / 2.60 | 304 / 12.82 | 392 / 0.98 |
| Only the proposer has the block | 432 / 2.60 | 1,986 / 521.52 | 772 / 9.57 |

- With peers first, the proposer served no repair in any row, and a miss of a whole group crossed regions exactly once
  (400 transactions sent between groups for 400 missing).
- **Peers first loses when only the proposer has a few transactions:** 428 ms against 304 ms. A fragment's holder can be
  in the farthest region, and the slowest of 125 fragments decides. It also sends ten times as many messages (28,546
  against 2,748). The proposer's minimum transaction age is what keeps this case rare.
- **The fragment broadcast buys nothing in the common rows,** and costs 2 MB per block. It stays on because it bounds
  the last row, and because it is the only copy of unspread transactions if the proposer dies.

## Choices made by reasoning, not measurement

- **A peer that lacks a transaction both answers and defers.** If it only held the request until the transaction arrived,
  each lagging neighbour would cost the requester a timeout. If it only refused, all 25 members would fetch a shared miss
  from another region. So it answers at once and promises the rest, and the requester asks the next member meanwhile.
- **Waits follow a per-fragment ranking.** Two members that both lack a transaction would otherwise wait for each other.
  The known cost: a lying first-ranked member delays a miss that its whole group shares by 250 ms.
- **Unproven guesses are served.** Nearly every fragment of a lagging validator is incomplete, so serving only proven
  fragments would make 30% of the group useless. A false match that spreads fails the receiver's fragment hash.
- **Signatures are verified after the fragment hash.** Verifying on arrival would overlap with the remaining repairs, but
  a forgery that matches a short ID would then need separate handling. This way every bad verdict proves the block invalid.
- **Peers are ordered by their failures in this block only,** so a correct holder is eventually asked first and nobody
  carries a penalty for a collision. The cost is that a silent peer causes one hedge timeout in every block.
- **The proposer's budget grows exponentially.** With linear growth from a hundredth of a block per 100 ms, one requester
  would need seconds for a whole block.

## Wrong guesses in the tests

- The test of a forged reply that matches its short ID first delivered no such reply: whole fragments are checked against
  the hash and never reach the short-ID path. The liar now sends partial replies, and the test requires false matches.
- The property test first corrupted every message of the faulty validators, their announcement requests included, and
  then required them to obtain the block. Those requests now stay intact.

An independent review found that both replacements had lost a case, and restored it: a second test forges whole fragments
under zero-bit short IDs, and a faulty validator's announcement request now arrives both corrupted and intact.
