# A validator exceeded 2.5 GB in the `overload` scenario

**Found by** the scenario's own limit, with [2.9 to 3.9 GB](link-emulation.md#fault-scenarios-with-05-loss).

**Wrong guess.** That a queue without a limit grew with the load. A sampling wrapper around the allocator found only 1.1 GB alive, in a run with 2.36 GB resident. About 0.8 GB of that is the million
post-dated transactions, and it stopped growing seconds after the flood began.

**Cause.** mimalloc 3 gives each thread a page of 4 MiB for each size class from 84 to 512 KiB. With transparent huge pages, one buffer makes half of it or more resident. A validator has about 60 threads on 20 cores,
and a flood makes most of them use such buffers.

**Options.** One run each, on 20 busy cores, with 60,000 pending transactions and 10 s of load. The figures are the range of four validators, in MB.

| Allocator | Resident | Alive |
|---|---|---|
| As before | 917 to 943 | 203 to 214 |
| Without huge pages | 651 to 727 | 247 to 264 |
| mimalloc 2 | 717 to 800 | 224 to 235 |
| **Without those pages** | 632 to 708 | 233 to 253 |
| The same, and returning freed memory after 1 s | 512 to 582 | 193 to 216 |

Execution relies on huge pages, and returned memory stalls threads in virtual machines, so both stay.

**Fix.** `.cargo/config.toml` compiles mimalloc with `MI_ENABLE_LARGE_PAGES=0`, which has no run-time option. Such a buffer then takes only its own size, rounded up to 64 KiB.
An exported `HOST_CFLAGS` replaced the flag, and the test below then failed. On Linux, it is therefore also in `CFLAGS_<target>`, whose hyphens no shell exports.

**Result.** The whole scenario took 2.88 and 2.36 GB before, and 2.17, 1.71, 1.70 and 1.90 GB after. All ran with debug builds at load averages above 200, which commit little. No run on idle cores was possible.

**Tests.** `resident_memory_follows_the_buffers_of_many_threads`, in which 74 MB of buffers took 658 MB before, and `checks/reproductions/overload-exceeds-memory-limit`.

**Cost.** Each such allocation goes to the shared arena; that was not timed. `cargo install --git` needs the flag in `CFLAGS`.

## Second cause: lookups retained whole blocks

Release builds commit far more, and still exceeded the limit in some runs. Three on 24 cores, beside other load, peaked at 3.60, 2.14 and 3.15 GB.

**Wrong guess.** That only returning freed memory was left. A sampling wrapper around the allocator showed that the excess was alive: up to 880 MB of blocks that
`find_inclusions` had read from the block log, although their cache has a limit of 48 MiB.

**Cause.** A resent transaction that is already committed is answered with its confirmation, for which the node loads its block. In this scenario a block has up to 24,000 transactions.
The lookup returned a reference to each block, so one call retained up to 16 after the cache had evicted them, and no limit counted those. It also retained them while it waited in the queue
of disk reads again, to check a signature or to read the start of the history. That queue has room for 256 calls. The profile does not tell running calls from waiting ones.

**Fix.** `find_inclusions` builds the caller's result from each block before it loads the next, and returns no reference to a block. That covers the submission methods and `getTransaction`.

**Result.** Release builds on 20 cores, at load averages of 130 to 360. Each figure is the peak of the largest validator of one run, in MB.

| Build | Resident | Alive | Of that, for stored blocks |
|---|---|---|---|
| Before, sampled | 2,840, 2,926, 2,141 | 1,959, 2,060, 1,471 | 864, 879, 419 |
| After, sampled | 1,829, 2,045, 1,967, 1,985, 1,832, 1,842 | 1,140 to 1,287 | 76 to 118 |
| Before | 4,135 | | |
| After, with the script | 1,942, 1,976, 2,070 | | |

About 0.8 GB of the live memory is the million post-dated transactions. The allocator retains 0.7 GB beyond the live memory. No run on idle cores was possible.

**Test.** `a_waiting_resubmission_retains_no_block_that_the_cache_has_evicted`.

**Cost.** The proof of a transaction in an old block is built within its disk read, and no longer on the RPC runtime. That was not timed.
