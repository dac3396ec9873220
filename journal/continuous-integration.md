# Concurrent CI, and tests on a slow machine

**Problem.** `.ci/run` took 15 minutes on 32 cores and ran everything in sequence. About 9 minutes were test binaries, one after another;
the longest two take 127 and 83 s. It did not run `checks/`, and compiled neither `fuzz/` nor `peers/commonware`.

| Option | Verdict |
|---|---|
| `cargo nextest` | One more tool, and a process per test would void the lock that lets one scenario cluster run at a time |
| Several `cargo test -p` | Each selection resolves other features, and so builds the dependencies again |
| The binaries of one build, in a pool | Chosen. Lints run beside it in their own target directory, because Cargo locks one |
| `checks/` beside the tests | Rejected: its verdicts have deadlines, and the simulator tests use every core. It runs last |

Concurrent binaries need ports that no other process takes. Five allocators probed for a free port and released it. One now reserves a
range by holding the UDP port of the same number, which the kernel releases at exit.

## Tests that failed under load

- `openrpc` validates schemas on the thread of its own server, which therefore shed reads. It now obeys `retryAfterMs`.
- `set_changes_under_load_without_a_halt` first failed because no endpoint could answer a read just after a change. With a wait for that,
  it failed with 31 of 2,400 transactions refused. The report showed two stalls of over 2 s. A change within `2W` heights of a node's start
  repeats its handshake, and with one of four validators down that takes the 2 s until the node counts itself. The test had passed whenever
  the client's retries outlasted this. That stall is [fixed](bug-change-after-restart.md), and the test again allows no refusal and waits
  for no block. It does not wait for the restarted validator either, because [the change does](bug-change-before-validator-votes.md).
- The offline recovery and data directory tests found a directory locked that they had released. A process that another test spawns holds a duplicate of
  the descriptor until its `exec`. `lock_is_released_while_another_thread_starts_processes` reproduces that. The lock is now released explicitly, and the tests lock again.
- For the same reason, the listener that probes a port could outlive the probe: "port is not available". It is now shut down before it is closed.
- Of 22 runs of the operations tests, 8 or 16 at a time on two busy cores, one failed in `read_balance`. It read from one node, which answered `NodeBehind` for a height
  that another had shown; it now asks again. A failed test prints the `/readyz` and the last log lines of each node.
- One of those runs failed in `follower_reports_its_health_and_halts`, as do most with eight copies on those cores. The restarted follower then gains 5 to 8 blocks a second,
  fewer than the chain, and stays `recovering`. [Three causes](tests-under-cpu-load.md) are fixed.

## Cores per black-box scenario

CI once went from four cores per scenario to six, after a validator had needed 48 s for its first vote, against a limit of 45 s. All nine scenarios ran again with four
each, on cores that other work had brought to a load average of 150. Eight passed. In `disks`, the validator with damaged checkpoints voted after 47.6 s, and its log has the cause:
it executed 645 blocks with 8.0 s of CPU time in 42 s, and waited 51 ms for downloads and none for the disk. With a fifth of a core it gained only 6 blocks a second on the chain.
One stream replay of that scenario also [timed out](tests-under-cpu-load.md). CI went back to four cores, and later to 16, when the final replays timed out. Their cause is fixed, but four cores were not tried again.

## Limits of tests that were raised on purpose

| Test | Limit | Reason |
|---|---|---|
| `dead_region_fails_the_rounds_of_at_most_one_run` | 2 failed rounds instead of 1 | The limit of 1 needs the shift of the rotation after a failed round, which [Byzantine regions could exploit](short-runs.md). A dead region now fails both turns of its run |
| `saturated_queue_serves_a_single_cancel_first_and_refuses_a_flood_of_them_early` | A flood is 50 cancels instead of 10 | An account with up to 40 waiting transactions is no cause of an overload, so its cancels go first and are not refused early. Ten are no flood any more |

## Exemptions of the simulator's checker

A precommit that a start finds on a damaged disk needs no body and no commit below its window, if an earlier process had fsynced that body.
`--defect block-before-fsync-after-damage` shows that new votes of such a node are still checked: 94 of 200 seeds report it, 9 for a body and 85 for a commit. The
latter come from the check of each vote log write, which has no exemption and precedes the check of the window.

## `cargo install --git`

It ignores `.cargo/config.toml`, which enables the AVX-512 backend of `curve25519-dalek`. That crate has no feature for it, and stable
Cargo has no per-profile flags, so the flag is documented. Microseconds per `ed25519-zebra` signature on a busy machine with AVX-512 IFMA,
the best of 1,500 in each of three alternating runs:

| Batch | 1 | 8 | 67 |
|---|---|---|---|
| Without the flag | 41-47 | 25-27 | 21-23 |
| With it | 25-27 | 17-20 | 16-18 |

## Scripts and an upgrade in CI

**Problem.** CI ran no script of a bug and no upgrade, so neither a returning bug nor a fixed one showed.

A model ran 94 scripts once on 20 cores at a load average near 300, and each gave its expected verdict. It then repeated 83 to 85 that take at most 33 s, 16 times in all, at load averages of 200 to 770.
Six failed at least once, with a timeout, a stall, or a refusal that another order of events permits. `checks/ci_scripts.txt` omits those, and each script of a fixed bug that pauses, kills or partitions a node or draws
random delays: 16 passes cannot show that such a race is rare enough. The others of `checks/reproductions` still run only by hand.

| Upgrade check | Verdict |
|---|---|
| Build the previous release in CI | Rejected: it needs the git history, and a second build |
| Stored homes of four validators and their archive, 1.3 MB | Chosen. Retention keeps 120 s of blocks, so the chain has an interval of 200 ms and five bundles |

The fixture was written with a clock three years behind, so that no machine's clock precedes its blocks. The first version of the check failed 4 of 7 runs under load, because it took a short page for a whole history.

## The black-box check at the default interval

At 40 ms, ten of eleven scenarios passed at a load average of 200 to 350. `parameters` failed: it converted seconds to blocks with the interval of the genesis, so after the change to 250 ms it waited for 37.5 s of blocks within a timeout of 45 s.
It now waits for the block counts that it had at 80 ms, and passed. At load averages of 500 to 770, several scenarios missed their deadlines. Two of their further violations were the checker's own:

- After a timeout, the record lacks some bodies, and `check_session_floors` reported their successors as out of order. It still fails, but says that the record is incomplete.
- If a follower restores a snapshot over 120 s after the start, it rightly answers `HistoryPruned` for a transaction that no block has. `check_durability` now excuses that case alone.

`python/tests/test_verdicts.py` has both, and failed before.

Records are now judged after the last scenario, which lengthens the run by about a minute. The largest took 123 s of CPU time and 1.4 GB.

## Restored tests

- `running_restarted_and_empty_nodes_follow_the_fee_and_the_interval` failed 1 of 8 runs with the four gaps after the first. After a late block the chain returns to its slots, so any fixed span can be short. One span among 15 would pass after a single stall, so it requires four gaps of 290 ms each among 24.
- `a_node_that_drops_some_submissions_is_avoided` runs on a stopped clock. Its first version hung, because the client paces its calls with a timer. It fails if the client never suspends that node.
- `simultaneous_dials_give_one_session_that_is_never_replaced` slept for 1 s, which could hide a late dial. It now waits until no dial runs and the kernel has only the connections of the sessions.
  Its first version also counted half-closed ones and timed out, because the unpaired connection of a cancelled dial stays until the handshake timeout. It passed 30 of 30 runs, and failed 6 of 6 once the selector followed newer sessions too.
- The tests on emulated links printed a line and passed without root. `.ci/run` now fails at its start, unless `SKIP_LINK_TESTS` is set.
- `two_shards_survive_a_node_restart` requires the restart in its report only if that ends before the load. `run_that_outlasts_a_node_restart_reports_it` always does: its trace is a pipe that the test closes
  after the restart. It passed 30 of 30 runs on two busy cores, and once with a restart of 12 s.
- The fixture of the complaints judged one block, although the default needs three. Its verdicts on blocks with gossip are now required both of three turns at the default and of one turn, where no excuse can rest on the turn count.
- `rounds-fail-on-lossy-datagram-links` requires 0 failed rounds on emulated links, with four validators. At load averages of 100 to 210 it passed 3 of 3 runs, and 1 of 3 with UDP blocked.
  With 16 validators that machine delivered 74% of the packets late, and two rounds failed. The verdict depends on speed, so CI does not run it.
- The six ignored model checks and the long comparison with Malachite passed on 9c4415dc, in 11 and 5 minutes on a busy machine. CI has no time for them.

## Reruns

Each ran once on 916ef2ce, on a busy machine.

| Run | Result |
|---|---|
| `proposer-freeze-exceeds-latency-limit --control`, with 16 validators | 999 ms against 850, at a load average of 130 to 230. The control is therefore not known to pass |
| `slow-chunks-abort-restore --slower-link --control` | Active after 179 s, against 227 s before its last fix |
| Names and regions with HTML markup, through `init`, `genesis assemble` and `load --html` | The page has each as text |
