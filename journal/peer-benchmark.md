# A fair peer benchmark

**Problem.** Published figures of other engines come from other networks and hardware, so they cannot be compared with
Jonquil's. `peers/commonware` runs Commonware's Simplex on the same machines. A badly configured peer would make the
comparison worthless, so each doubt was resolved in the peer's favour. Its README has the tuning figures.

| Decision | Rejected option | Reason |
|---|---|---|
| A commit is marshal's `Update::Tip` | `Update::Block` | That follows a disk sync, and Jonquil's commit time does not. Both are recorded |
| A block holds what was offered since its parent | A backlog that carries over | An overloaded step would raise the load of all later ones |
| Clocks are corrected by UDP probes | The machines' clocks | An offset adds directly to a latency of about 200 ms, and Jonquil's report corrects it too |
| Sorted keys are assigned in leader order | A custom elector | The library's round robin follows key order, so it needs no new consensus code |
| Signatures have their own thread pool | The engine's pool | Votes and shards would queue behind a block's signatures. Not measured |
| The histogram is included by path | A copy, or a dependency on the workload crate | One definition of a percentile, without building the node |

## What failed

- **Ranking the settings on a shared machine.** Three runs of one setting gave a propose-to-commit p99 of 207, 334 and
  5,010 ms, at load averages of 33, 48 and 111. After two rounds, pipelined handoffs between rotating leaders looked
  worse than none (671 and 622 against 479 and 374 ms); the third round reversed that (237 against 321 ms). The defaults
  therefore follow the library's documentation, not these runs.
- **`Commitment::EMPTY` as the genesis block's parent.** It encodes, but its coding configuration does not decode, so the
  validator panicked when it read the genesis block back.
- **A 6 to 9 s start on a busy disk.** Two runs lost their whole first term of 25 views. The runtime flushes the file
  system before it starts, which is the probable cause: no run on tmpfs lost it.
- **`netem`** was not in the test kernel, hence the relay in `examples/delay_relay.rs`. Bandwidth and congestion windows,
  which matter most to an engine that sends the block after the proposal, need real machines.

## Checks

100 processes on loopback committed 500 and 2,000 tx/s at a 500 ms interval with no failed view, on 0.1 cores and 230 MB
each. With one of four validators absent, the gap p99 was 219 ms once its terms were skipped. Pruning kept a data
directory at or below 150 MB while 250 MB were committed, and blocks of the 16 MB limit were committed.
