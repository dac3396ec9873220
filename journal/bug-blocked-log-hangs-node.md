# A blocked log hung a validator that still said it was ready

**Found by** a model reviewer, from reports against container log drivers.

**Symptom.** Nothing read a validator's standard error. After a peer's restart it stopped working with that peer, but `/readyz` stayed 200, so the runbook allowed stopping another validator, which stalled
the chain. SIGTERM did not end the process.

**Causes.** Every thread wrote standard error itself, and a disconnection and a signal were both logged before they were handled. Only the engine thread had a heartbeat.

## Logging

`tracing-appender` queues up to 8,192 lines for one writer thread, and drops the rest. Its source showed two gaps. It ignores failed writes, so our writer counts them. And with a full queue its guard
prints to standard output, which under a supervisor is often the same blocked pipe, so we drop the guard on another thread and wait 1 s. SIGKILL now loses the lines that are still queued.

## Stuck threads

| Option | Verdict |
|---|---|
| Record when a thread's current job began | Not built. A thread that stops while it waits for a job would look idle |
| Send a probe job through each queue | Not built. It measures the backlog, so a busy node would fail the check |
| Each thread records a heartbeat before each job, and every 250 ms without one | Chosen |

The cost is a clock read and an uncontended lock per job, and four wake-ups a second per idle thread. `/readyz` and `/healthz` name the thread with the oldest heartbeat once that is 3 s old.
Installing a snapshot is a single long job, so the limit is 60 s while the node recovers. For the same reason `/livez` still watches only the engine: a restart in the middle of each restore would never end.
Checkpoints, the backfill, serving and RPC were [at first](bug-stuck-background-thread-stays-ready.md) not watched, since no vote needs them. If a watched thread waits for one of them, its own heartbeat stops.

**No false alarms.** Four validators and a follower shared two cores of a busy machine, under 60,000 offered tx/s, of which they refused over 70%. All 1,665 samples of `/readyz` were 200.

**Tests.** `health` in the operations tests stops each of the 12 kinds of watched thread of a validator and the 5 of a follower with `ptrace`. Another test there fills the pipe and the queue, and then requires votes,
the metric and an exit.
