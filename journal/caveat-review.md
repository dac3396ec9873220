# Review of the caveats

## Problem

A warning can hide a fault. Each warning, limit and safety option in the README, the docs, the help texts, the public doc
comments, the Python package, the examples and `deploy/` was read with one question: under default settings, with fewer than a
third of the validators faulty and any one RPC node lying or stale, does it cover a wrong result, data loss or a leak?

"Cluster" means that the fault was reproduced with the previous build on a `localnet`. "Test" means that the named test fails with
the fix disabled. The rest was found by reading. Omissions from an account's history were fixed separately, by certified links.

Several caveats under "Open" and "Not faults" were later found to be bugs, such as the reordering of a signer and the blocks that a start dropped. The
`bug-*.md` files and the README's known issues supersede those verdicts.

## Faults

| Caveat | What it covered | Fix | Evidence |
|---|---|---|---|
| A node refuses as expired, or reports as `unknown`, a transaction below its `earliestHeight` | A follower that had restored a snapshot answered the resend of a committed payment with `InvalidTransaction` and `never`. The natural response is to pay again | A node denies a transaction only if it has every block from `valid_from` on; otherwise `HistoryPruned`. The black-box check lost its excuse for this | Cluster; test `outdated_nodes` |
| A follower that rebuilds its index can answer `pending` | `getTransaction` repeated that at the node's full height, above the commit | It returns the error of the index. The answer to the submission keeps the height of the index, at which it is true | Test `outdated_nodes` |
| After `Refused`, submit again | After the window that was refused forever, and the CLI had no way to a verified expiry. An interrupted `tx` had printed only the ID | A final refusal after the window starts the expiry scan. `tx` prints the bytes first | `outdated_nodes`, `end_to_end` |
| A new client can be shown an old state | With a cut-off follower first and a current validator second, `query account` printed "verified" and the balance before a payment | An old answer starts a poll of all endpoints; see below. The CLI marks an answer that stays old | Cluster; test `outdated_nodes` |
| A node that was just resumed serves the state that it has | It did so even with proof of much later blocks | `NodeBehind` while it is `syncing` and its block is over 5 s old | Test `outdated_nodes` |
| A stream does not leave a node that keeps its lag | One node could show a market maker a book of any age at normal speed | While a much newer block is known, a node must deliver at twice the speed of the chain | Test `outdated_nodes` |
| The changes do not tell the book beyond a snapshot | After a sweep of all 1,000 known levels, one update showed an empty side. Changes beyond the snapshot were passed on, and made a caller's book skip levels | That update is the new snapshot. Changes beyond the known levels are dropped | Test `outdated_nodes` |
| One sender can use up a work limit | Other accounts' orders were truncated after 16 matches, and their cancel-alls left quotes in the book. Using up the skips took only resting orders and a few fees | A reserve with a share for each account; see below | Test `limits` |
| `propose` and `sign` overwrite their output | `validators sign --output validator.key` destroyed the key. `--report`, `--html`, `--history` and `--save-checkpoint` write the same way | Every path argument that is not for a key refuses a key file | Cluster; `setup` |
| No command prints a secret | A key file as `--parameters` was quoted whole in the parser's error, as `--allocations` 40 of its 64 digits, and as a JSON file its leading decimal digits | The same check | Cluster; `setup` |

Two more covered no wrong result, and were cheap to remove:

| Caveat | Effect | Fix |
|---|---|---|
| `network.peers` cannot override the address in a change | The documented procedure for a new address silently did nothing | Both addresses are dialled in turn. The key is pinned, so no precedence is needed |
| The checkout retries until the outcome is verified | It never ended beside a node that stayed in recovery | `--timeout`; the same command resumes the payment |

## Open

**Nothing restores the redundancy of a damaged block** until `recover blocks` runs. State is not affected, and no answer is wrong.

The review also found that a node which restored a snapshot never fetched the blocks that it skipped, so that replacing the disks one
at a time erased the last copy of old blocks and receipts. Validators now [backfill](backfill.md) them.

## Not faults

| Caveat | Reason |
|---|---|
| A client without a recent checkpoint trusts retired keys | It takes the keys of more than two thirds of a set. They can sign any time, so no age check helps. Asking every endpoint for change proofs before the first call would expose them beside an honest endpoint, but costs each command 2 s whenever one endpoint is silent |
| A client whose endpoints are all outdated reads old state | It cannot be told from a stall, in which reads must succeed. The answer has its certified time, and `is_outdated` |
| `pending`, `expired`, `unknown` and refusals are a node's claims | No proof of them exists short of the expiry scan, and the library and the CLI label them so |
| A damaged block makes lookups answer `InternalError` | The node says that it cannot know, and other nodes have the block |
| Damage in the history of both checkpoints causes a replay from genesis, and a start drops the blocks after damage | It costs time. The node answers nothing until it has caught up, and counts as one faulty validator |
| A rollback that no peer reveals, a damaged last frame of the vote log, or one key on two nodes | Each makes one validator faulty. A fork takes more than `f` |
| More than `f` lost vote logs; the assumptions of `recover vote-log` | Beyond the bound, and the default is a stall |
| A change stalls the chain until a quorum of the new set runs; approvals do not expire | It takes a quorum of approvals, and costs only time |
| `transaction_verifier = "auto"` selects an unaudited library | A risk, with no known wrong verdict: it runs the ZIP-215 cases and is fuzzed against `ed25519-zebra`. A false acceptance would be serious, so the README names it |
| A confirmed transaction may have failed; a `per_item` batch exits with 0; a `truncated` order drops its remainder | The certified receipt says exactly what happened |
| Failover and overload can reorder one account's transactions; a faulty proposer can reorder a block | No order is promised. A batch gives one |
| Running `tx` twice, or signing twice, pays twice | Those are two payments. A retry sends the same bytes |
| A trade key can trade funds away, and its orders outlive a revocation | The owner granted that |
| Only the fee limits the size of the state; a flood from new accounts competes with light accounts | Capacity, not correctness |
| RPC, the feed and monitoring have no TLS or authentication | They carry only public data and signed transactions. RPC and monitoring default to loopback, the feed is off, and the peer port needs a validator key. Every port of `localnet` was on loopback |
| `testnet` and `localnet` keys are public; do not recreate such a home | Test networks only, and `init`, `keys record` and `genesis assemble` refuse their keys or names |
| Key files and logs | The mode is 0600, and a wider one is refused. `Debug` and `repr` show the public key. No option takes a secret, and the logs of a `localnet` at `RUST_LOG=trace` had none |
| The CLI's height file outlives a recreated test network | Reads fail, and the error names the file |
| The market maker example leaves orders if it is killed, and starts at position 0 | Both are what it was asked to do; it reports nothing false |
| A client does not survive `fork` | It raises an error |
| `retained_blocks`, `recover prune`, `prefix_bits`, `short_id_keyed_bits`, `quarantine_duration = "0s"` | Not defaults |

## Outdated answers

| Option | Verdict |
|---|---|
| Reject an answer that is old by the local clock | Fails every read in a stall, and with a clock that is ahead |
| Send every read to several nodes | Multiplies the load of the normal case |
| Fail over as for an error | Reaches only `max_read_attempt_count` nodes, and repeats that for each read of a stall |
| **Poll all endpoints for their latest block when an answer is old, and compare two certified times** | The normal case costs one reading of the clock. Concurrent reads share a poll |

`jonquil query account` with an empty state directory, against four validators and a follower that had been cut off for 13 s. Three
runs each on a shared, busy machine, so the times are noisy; the previous build was a release build and the new one a test build.

| Endpoints | Before | After |
|---|---|---|
| The follower, then a validator | Height 39 of 143, 38-127 ms | The newest height, 49-88 ms |
| A validator | 52-97 ms | 39-78 ms |
| Two live validators in a stall | 90-133 ms | 61-129 ms |
| Those and the two paused ones | 63-143 ms | 2.1 s, the connect timeout |

The last row is the cost. A client that keeps reading pays it once, because the next poll starts while the previous is still valid.

## Work limits

| Option | Verdict |
|---|---|
| Divide each limit among the block's transactions | 17 matches each in a block of 3,000, so no sweep of 50,000 |
| Cap each account below the limit | Two accounts defeat it, unless the cap rules out that sweep |
| **A reserve of a quarter of each limit, of which an account gets 1/32** | Nothing changes below a limit. One account adds at most 400 matches to the worst block, and 32 add 12,800 |

Accounts are free, so 32 that each do their whole share of work still use up a reserve. No rule can bound a block and also promise
each of its transactions more than an equal share. The time of a block that uses a whole reserve was not measured.
