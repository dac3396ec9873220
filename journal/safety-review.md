# Safety review of set changes, followers, recovery, streams and trade keys

## Problem

These features were written in parallel and quickly. The review read them for forks, non-determinism, permanent stalls, lost
data, false or stale answers, replays, leaked keys, panics and unbounded memory. Each fixed finding has a test that failed first.

## Fixed

| Finding | Needs | Fix | Test |
|---|---|---|---|
| `recover vote-log` accepted exports that were locked on a block with a change. The next set can commit without any of those exporters, so the rebuilt logs could fork it | More than `f` lost logs | An export names the change of its locked block, and the exports must cover that set too | `offline_recovery` |
| A client that requested large blocks or streams and read nothing held memory without a limit in bytes: up to 2,048 responses per connection, and one notification per subscription | One client | 256 MiB of unsent output for all backlogged connections; the largest are closed | `unsent_output` |
| A client with a change proof still read heights below it | One stale node | The proof raises `minHeight` | `retired_sets` |
| A follower with a proof took an older height for the newest | Stale upstreams | The proof raises its target height | `upstream::verification` |
| A node that sent each update just inside the timeout held a stream back without limit, beside honest nodes | One faulty node | The stream leaves a node whose waits exceed the advance of the block times by 8 s | `slow_streams` |
| With the proof in hand, clients and nodes accepted another last block of the epoch, and earlier heights with any time. That allowed a false confirmation or expiry of a transaction signed long after the change | A quorum of retired keys | A block of an ended epoch must agree with the proof's header, result and time. A confirmation must be inside its transaction's window | `retired_sets` |
| Cached ID lists outlived the proof that voided their blocks, and proved a false expiry | The same | They are keyed by epoch | `retired_sets` |
| After an interrupted `recover blocks`, the next run read only up to the last repaired height and reported no damage | A killed command | It reads up to the highest consecutive height | `offline_recovery` |

The stream rule uses no wall clock, because a client with a wrong clock would otherwise suspend every honest node.

## Open

At the time of this review. [caveat-review.md](caveat-review.md) has the later fixes of the stream lag and the peer address.

- **A faulty node can omit entries of an account's stream or history.** Nothing certifies which accounts a block names. A proof
  needs a per-block account tree, which would add to every execution; it was not built or measured. Market streams are complete.
- A node that keeps an existing lag of a stream, without adding to it, is not left.
- Retired keys can still forge heights and times inside their own epoch, for example an old entry of a history. Only a
  checkpoint excludes those.
- Once a change has given a genesis validator an address, `network.peers` cannot override it. A wrong address needs another change,
  and so a quorum without that validator.
- The limit of unsent output does not count confirmations, which have their own of 64 MiB per connection.
- Damage in the newest, unsealed segment makes `recover blocks`, like a start, drop the later blocks. Peers resend them.

## Examined without a finding

| Area | What was traced |
|---|---|
| End of an epoch | Early proposals on a rival parent, votes that finish their fsync late, the last copy of the last block, old signer indexes in the new tables, a verifier that is ahead of its engine |
| Changes | Replay across epochs and chains, approval order and count, small-order keys, the size of an announcement, the range of mesh indexes |
| Handshake | The `m + 2` rule across a change, bounds across a restart, a key that is removed and added again |
| Storage | Snapshots at and across the last height, pruning, a damaged `validators.dat`, the halt height |
| Rebuilt vote logs | The choice of round and lock within one epoch, repeated and own exports |
| Exchange | Trade keys in batches, grant IDs, who pays the fee, rollback of the price cache and of events, work limits |
| State | Lazy key order, savepoints, and that no partition of the work depends on the thread count |
| Mempool | Same-nonce rivals are never selected and do not affect block validity; bounds of the conflict store and of backups |
| Followers | Unverified bodies, manifests, interrupted restores, queue limits of the feed and the forwarder |
| Streams | Event proofs, empty batches, cursors, the account index across gaps |
| Other | Key files and the commands that read them, quotas per address, the monitoring server, what can quarantine an honest peer |

The Python binding was read only for its streams and key handling, and the HTML report and the genesis commands not at all.

## Runs

On a shared machine, with optimized builds.

| Simulator, all faults, 4 to 16 validators | Seeds | Failed | Slowest recovery, virtual time |
|---|---|---|---|
| `003f580`, with 7,843 set changes | 0..20000 | 0 | 22.6 s |
| `01875e4`, which adds the quarantine, with 1,250 set changes | 20000..23000 | 0 | 11.3 s |

A run of seeds 20000..35000 on `01875e4` reached its 150 s limit on the loaded machine, and gave no result.

libFuzzer ran each target for 60 s and found nothing. `validator_change` and `feed` are new, `client_answer` gained market events and
account entries, and `exchange` gained batches and trade keys.

| Target | Inputs |
|---|---|
| `receipt`, `message`, `rpc_parameters`, `validator_change`, `feed` | 1.6 to 2.3 million each |
| `client_answer`, `exchange`, `data_directory` | 104,000, 31,000, 14,000 |
| `engine` | 531, which is too few to say much |
