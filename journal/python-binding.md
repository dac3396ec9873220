# The Python binding

## Problem

Market makers and payment applications want Python. A second implementation of the proofs, the failover and the resending
would drift from the first, so the package binds the Rust client. The binding has to work from threads and from asyncio,
answer Ctrl-C, and add little time.

## Waiting

| Option | Verdict |
|---|---|
| `block_on` without the GIL, and `asyncio.to_thread` | Not built. A thread for each call in flight, and cancellation does not reach the task |
| `pyo3-async-runtimes` | Not built. A Rust thread takes the GIL to complete each future, and a blocking API needs a second set of methods |
| **Each method returns a `Call`** | Chosen. The task stores a Rust value, and the Python thread that collects it converts it |

A blocking caller waits on a condition variable, and checks signals every 50 ms. An event loop watches one socket, which
gets one byte however many calls have completed. Each method is written once, and both clients wrap it. The price is a
thread switch: 0.1-0.2 ms over the Rust client for a small read, and about 0.1 ms more with asyncio.

A stream separates waiting from taking. If the task returned the update, a timeout at the moment of completion would drop it.

## Results

They are dataclasses rather than PyO3 classes, so that equality, `repr`, pickling and pattern matching need no code, and a
user's test can construct them. Building them was the worst gap to the Rust client: the `__init__` of a frozen dataclass
calls `object.__setattr__` from Python for each field. Rust now allocates the instance and sets its slots. Median
milliseconds above the Rust client, one run each of `python/tests/benchmark.py` on a loaded machine:

| Call | Through `__init__` | Setting the slots |
|---|---|---|
| `subscribe_confirmations`, 2,000 entries | 9.1 | 4.2 |
| `get_order_book`, 2,000 levels | 2.0 | 0.85 |
| `get_open_orders`, 1,000 orders | 1.8 | 1.0 |

Lazy conversion could remove the rest for callers that read few items. It was not tried.

## What went wrong

- **The first benchmark showed Python faster than Rust** on small reads (0.68 against 0.83 ms). Rust always ran first after
  the pause, so it paid for waking the node. Each call now has its own pause.
- **`close()` could report a node as unreachable.** While the runtime shuts down, a task can see its I/O fail before it is
  dropped. Results that arrive after the close are now discarded.
- **`fork`.** The Rust client draws nonces from a thread-local generator, whose state a child process inherits. The binding
  takes keys and nonces from the operating system, and a test forks to check that.
- **The wheel rebuilt the C libraries** after a workspace build: 455 s of CPU, with PyO3. The cause was one feature of `libc`
  that only the node enables. With that feature named in the binding's manifest, and PyO3 already built, it took 72 s.
