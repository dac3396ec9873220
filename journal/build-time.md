# Build time of the tests

## Problem

`cargo test --workspace` took 29 minutes on 2 cores. The first guess was the linking of its 72 test binaries. `--timings` showed
otherwise: a small test binary takes 2 to 5 s, and two thirds of the build went to dependencies.

| Part of a cold build | Share of the summed unit times |
|---|---|
| Procedural macros and their libraries | 22% |
| Test binaries and unit tests of the workspace, mostly code generation | 15% |
| `jsonschema` with `referencing` and `fancy-regex`, `criterion`, `aws-lc-sys` | 11% |
| `tape-sha256` | 6% |

`[profile.dev.package."*"]` takes precedence over `build-override`, so its `opt-level = 3` also applied to every macro.

## Change

1. The level of the dependencies is that of the profile, and each workspace crate names its own. Macros and build scripts are then
   not optimized, and the code that the tests run has the same level as before.
2. The five crates above are not optimized. Only `jsonschema` and its two libraries run, on small documents.
3. Dependencies have no line tables. A backtrace still names their functions.

One cold `cargo test --workspace --no-run -j5` each, on a shared 32-core machine whose load average was 17 to 50 for the first and
up to 130 for the second. The figures are noisy, and wall times are not comparable.

| | Before | After |
|---|---|---|
| CPU time, user and system | 60 min | 41 min |
| `target/` | 8.9 GB | 6.3 GB |
| Summed wall time of the macros (1) | 837 s | 95 s |
| Summed wall time of the five crates (2) | 402 s | 127 s |

The gain of (3) was not measured by itself. The whole command was not timed again on 2 cores.

## Not done

- Merging test binaries would save a few seconds each.
- `tape-sha256` hashes every block and state of the cluster tests, so it stays optimized.
