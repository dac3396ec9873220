# Speed of the set-up commands

## Problem

Timing each command on small and large inputs showed one outlier. `testnet` and `localnet` with 2 million accounts took 43 s of CPU,
where `genesis assemble` builds a state of the same size from a CSV file in 2 s. The difference is the derivation of the addresses: a
constant-time scalar multiplication and a field inversion for each.

## Change

Test keys are public, so constant time protects nothing. A table of 32 × 256 points reduces a multiplication to 32 additions, and 256 keys
share one inversion. The two parts were not measured separately. Both builds ran alternately on 6 cores of a busy machine:

| `testnet`, 2 million accounts | Wall time (s) | User time (s) |
|---|---|---|
| One signing key per account | 10.4, 11.9, 12.4 | 43.3, 42.1, 42.7 |
| Table and batch inversion | 3.9, 5.7, 5.6 | 19.7, 18.5, 20.2 |

The estimate was 6 µs a key, and the result is about 9 µs. Wider windows would save a quarter of the additions with a table of 8 MB; they
were not tried.
