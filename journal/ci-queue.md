# CI as one queue of pinned jobs

## Problem

`.ci/run` took 36 to 39 minutes on 32 cores, and 25 GB of disk. It ran in five phases, because nodes in real time starve beside compilers and simulations
([earlier entry](tests-under-cpu-load.md#ci-runs-in-phases)). One real-time test binary ran at a time, and two black-box scenarios.

## Measurement

The first run of the queue printed the CPU time of each job. Most real-time tests wait, so the phases left nearly all cores idle:

| Suite | Jobs | Cores used by a job, on average | Longest job, s |
|---|---|---|---|
| Black-box scenarios | 11 | 1.2 to 2.4, of the 16 that each had | 410 |
| Scripts of bugs | 59 | 0.7 | 33 |
| `cli/operations` | 59 | 0.5 | 38 |
| `rpc/end_to_end` | 281 | 0.35 | 30 |
| Python | 20 | 0.75 | 33 |

## Decision

After the build, each Rust test, each Python or TypeScript file, each script and each scenario is one job. A job has cores of its own, a network namespace, and a temporary directory in
memory, unless it tests a file system. Long jobs start first, then wide ones. A scenario's verdicts are a second job with one core, as they take half of its time.

That run passed 2,215 of 2,216 jobs in 861 s, beside eight other builds. The failure was the deadline of a backfill in `disks`, while unpinned compilers raised the load average to 520.

| Option | Result |
|---|---|
| `cargo nextest` | It limits threads, but pins no cores, and would not schedule the other languages |
| Lints inside the queue | Not needed: at a low priority they fill the cores that the end of the build leaves idle |
| One integration binary per crate | Not needed for the disk, once debug information and incremental caches are off |
| Virtual time for the sleeps of `rpc/end_to_end` | Not needed: that suite is 3% of the core time |
| No lock around the scenarios of `crates/chaos` | The lock stays for `cargo test`. One process per test makes it irrelevant here |

**Costs.** A fixture that several tests share is built once per test. Nodes size their thread pools for two to six cores instead of 32, so only benchmarks run the largest pools.
`/dev/shm` makes fsyncs free, so the deadlines of most tests no longer cover a real disk; the tests of slow disks inject their delays.

## Whole runs

A fresh clone passed 2,250 of 2,252 jobs on 18 cores that other work shared, at a load average of 150 to 300. Both failures were one bug of the presigned load. The clone had 4.6 GB.
On 32 cores, the build took 280 s, and all jobs but one had ended 617 s later. That one simulates 20 seeds on four threads, and had one core. It now has four.

The next run took 926 s, and failed `readiness_fails_while_a_thread_of_a_follower_is_stuck`. By reading, the test had stopped the wrong thread: since a runtime starts a blocking thread
in advance, two threads are named `feed`, and the worker is whichever takes its task first. The test now stops both.
