# A load driver that is not the bottleneck

The driver cost 40 to 60 µs per transaction, twice as much as a validator, and the client library backs off when nodes refuse. So no run
could show a validator's capacity, or what an overload does to it. The goal was 400,000 tx/s on four cores, which allows 10 µs, with every result verified.

All figures are single runs without LTO on a shared 32-core AMD EPYC with a load average of 35 to 100. Pinned cores were not exclusive.

## What to store

| Option | 2 minutes at 400,000 tx/s | Verdict |
|---|---|---|
| Encoded WebSocket frames | 16 GB, calculated | Cheapest during the run. Too large, and a skip cannot be inserted |
| Transactions | 15 GB, calculated | Too large |
| **Signatures** | 3.1 GB; peak RSS 3.5 GB, measured | Rebuilding costs 1.1 µs, and reading the schedule again 0.7 µs |

The last also keeps one pipeline: the signing threads take a stored signature instead of computing one.

## When to start

A signature covers its validity window, so the start must be known before the signing, which takes a minute. Windows of 120 s would absorb
any error, but change what validators store. Instead a first pass derives all addresses and counts the transactions, and a timed sample of 262,144
gives an estimate. The addresses come first because each costs several signatures, and the start of a run has the most new ones. A late start may use up
half of each transaction's lifetime; beyond that the run is signed again. No run has needed that, and no test forces it. For 48 million transactions
on four cores the estimate was 70 s, and the run began after 110 s, the first pass included.

## Refusals inside a session

Each transaction names its predecessor, so one refusal would make the node refuse the rest of that session.

- Version 1 avoids that, but would not measure what users send.
- A new session every second loses up to a second of each refused account, and multiplies the session records.
- **Chosen:** the next transaction goes behind one skip, which is signed during the run. The successors that were already in flight count as refused. If the
  node also lacks the skip's predecessor, it has dropped something that it accepted, and the next skip names none.

That is stricter than the library, which resends those successors. In a surge of 70,000 tx/s on four one-core validators, over 1% of the cancels within the fair share
were refused with sessions, and under 0.1% with `--no-sessions`. Nothing was unresolved in either.

## Cost

Cores of the whole driver during the run:

| Nodes | Load | Cores | µs per transaction |
|---|---|---|---|
| Four validators | 20,000 tx/s and 1,000 reads/s, through the library | 0.85; 1.04 in version 1 | 42; 52 |
| | The same, presigned | 0.51 | 26 |
| | The same without reads | 0.38 | 19 |
| One validator | 80,000 tx/s, presigned, no reads or bursts; four runs | 0.66 to 0.69 | 8.3 to 8.6 |
| Stub | 400,000 tx/s, the same | 2.77 | 6.9 |

At low rates a call has about ten transactions, so its fixed cost dominates. Of the 6.9 µs, the connections take 4.3, rebuilding 1.2, the schedule 0.75, the recorder 0.5 and
dispatch 0.2. The profile is flat: SHA-256, copies, and the escaping of base64 as JSON have 5% each.

## Peak rate

No node takes 400,000 tx/s, so `examples/stub_node.rs` stands in. It checks no signature and executes nothing, but builds real receipt trees and certificates of three signers, and each proof
covers every eighth leaf, as on a connection that has a part of a block. Driver and stub had four cores each, at nice -15. There were no reads.

| Offered tx/s | Duration | Confirmed per s | Cores | Send lag p50 / p99, ms |
|---|---|---|---|---|
| 250,000 with bursts | 10 s | 249,700 | 1.86 | 4.5 / 35 |
| 400,000, even | 10 s | 400,100 | 2.77 | 3.7 / 15 |
| 400,000 with bursts | 120 s | 399,100; all 48 million | 2.74 | 6.3 / 133 |
| 600,000, even | 10 s | 435,000 | 3.89 | 86 / 795 |

The mean rate holds, but **the bursts do not**: 1.2 million tx/s need five cores in the connections alone, so four cores stretch each burst, and the latencies include that.
Encoding the calls one second ahead would be the next step. Reads still use the library, at about 130 µs each at 1,000 per second, so the default 20,000 per second need further cores.

A connection first gave new calls priority over answers, to keep the send lag low. On starved cores it then stopped reading: confirmations took 25 s, and the process grew to 4.9 GB. It now takes turns.

## Capacity benchmarks

`scripts/benchmark-pinned --benchmark` needs 32 idle cores, which were not available. These runs only show that each benchmark works: one core per validator, 100,000 accounts, 6 to 20 s.

| Benchmark | Result |
|---|---|
| C1 | 32,500 tx/s |
| C2 | 23,400 tx/s |
| C3, at a fifth of its rates | 23.3 µs per gossiped transaction; 17.2 µs per `zebra` signature |
| C4, 75,000 tx/s beside 5,000 | Goodput 40,800 tx/s; slowest answer 1,106 ms; 8.8% of the others refused |
| C5, from 5,000 tx/s | Nothing refused; cancel p99 1,458 ms; read p99 934 ms |

One validator with four cores has two stable states at an even 80,000 tx/s. Four of seven runs confirmed everything. In three, with either transaction version, the engine thread
took 0.75 cores from the first second on, and 23,000 to 29,000 tx/s passed. The library's back-off had hidden that.

A crash's two sweeps are 1 s apart, because a block allows 51,200 matches. The flooder connects from its own address, because that is how a node identifies a client.
