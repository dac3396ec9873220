# Time from a start to the first vote

**Problem.** A validator that was down for 60 s at 20,000 tx/s should vote within 15 s, and one with an empty disk within
60 s. Neither had been timed. The node now logs `sent the first vote 10.3 s after the start`.

Four validators with emulated regions, 2 million accounts, two cores each, killed after more than 120 s of load. Other work
used the same cores, so the CPU times say more than the wall times. These are single runs, not alternated.

| Build | Case | Load average | Until RPC answers, s | First vote, s | CPU, s |
|---|---|---|---|---|---|
| Before | Down for 60 s | 63 | 12 | 25.1 | 21.8 |
| After | Down for 60 s | 72; 42 | 6; 3 | 15.6; 10.3 | 14.7; 11.4 |
| Before | Empty disk | 60 | 1 | 24.7 | 26.6 |
| After | Empty disk | 65 | 1 | 15.7 | 10.0 |

The CPU times leave out threads that had ended, which in the later build includes up to 2 s of reading. They also include
RPC work for clients, which another change removed from the second case.

Before, the start used 1.5 s of CPU to read the 120 s of history, 1 s to load the state, and 3.9 s to replay 225 blocks,
all on one thread. Catching up is bound by execution at 4.5 µs per transaction: no signature is checked, and the download
stays ahead. With an empty disk the 600 MB of history take 10 s from three peers.

**Changes.** The history is read while the state loads, and blocks are read while earlier ones execute. Checkpoints are
written every 128 blocks instead of 256, which halves the longest replay and costs about 0.01 cores and 2 MB/s. Their
gains were not separated, and a single run replays anything from no block to a whole interval.

**Rejected without building.** Hashing the state only after the last block would save about a fifth of the execution
thread's profile, and the state could not be proved meanwhile. A snapshot instead of 60 s of blocks would lose their
receipts.

**Open.** A host that executes at half this speed needs about 15 s.
