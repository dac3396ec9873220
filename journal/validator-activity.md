# Showing who is down

With one of four validators stopped, only the log named it, and no alert fired on the others.

## Sources

| Source | Fails for |
|---|---|
| The signers of the node's own commit certificates | Every validator outside the first quorum |
| The certificates inside blocks, with late precommits, or the election's `absence_count` | A validator beyond the height window, and any stall, in which there is no new block |
| The node's connections | A follower, which has none, and a single broken link |
| **The last two together: down only if both agree** | A follower, which therefore says `absent` and states no margin |

Four validators at 80 ms, with a delaying TCP proxy on each link of the fourth, sampled 80 times per delay at a near node and at the distant one (debug build):

| Round trip | State of the fourth | Failures to a stall |
|---|---|---|
| 0.3 s | `voting` | 2 |
| 0.6, 1.0, 1.6 s | `reachable`; at the end in 0 of 200 certificates, and skipped as a proposer | 2 |
| SIGSTOP, one sample | `down` | 1 |

Certificates alone would have raised a critical alert from 0.6 s on. A Byzantine validator that stays connected and withholds its votes also counts as `reachable`; its vote count shows it.

The counts are updated once per block after the confirmations are sent, so a call reads no block. Summing recent blocks in the client would be verified, but needs their bodies, and shows nothing in a stall.

## Alerts

Four healthy validators are two failures from a stall, so a plain threshold would fire forever: the rules also require a validator that is down. They take the maximum over the nodes of a job, because one that is
cut off sees all others as down. `ChainStalled` first used only the margin, which missed a connected quorum that commits nothing. `deploy/alerts.test.yml` has these cases.

## Times

Medians in ms on a shared machine, with 1 s blocks and data in memory. A change and the detection were timed once. `jonquil` takes about 9 ms to start.

| | 4 validators | 100 |
|---|---|---|
| `getValidatorActivity` over HTTP; Python | 0.4; 0.4 | 0.6; 1.0 |
| `validators list` | 13 | 27 |
| From killing `f` until the margin is 1 | 4,850 | 4,670 |
| Governance keys for all: `propose`; `sign`; Python's `sign_change`; `submit` | 12; 9; 0.2; 430 | 19; 17; 0.6; 1,170 |
