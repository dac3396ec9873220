# The default state limit exceeded the memory of a small machine without a sign

**Found** by a model's reading of the benchmarks: their machines have 8 GB, and users can fill 30,000,000 entries and a reserve of a quarter, which takes up to 15 GB on a validator.

**Cause.** The limit is a parameter of the chain, and nothing compared it with a machine.

**Fix.** The default cannot be lowered, because existing genesis states omit it and results would change. A node now says at its start what the limit needs and what it has, and the
manual states the requirement. It compares with the machine's memory, not with the limit of a container.

**Still open.** A lower default for new chains was considered. An 8 GB validator holds a limit of 16 million with nothing else in memory, while 10 million accounts with two balances and 2 million orders need 24 million.
No default fits both, and the limit is part of the rules, so it cannot follow one machine. Refusing to start would stop chains whose state is far below it. The operators must set `max_state_entries` for their smallest validator.

**Later.** With [one copy of the state](one-state-pipeline.md) the default needs 7.5 GB, and the check adds 1 GB for the rest of the node.

**Test.** `default_limit_needs_8500_megabytes` in `crates/node/src/memory_check.rs`.

**Cost.** None.
