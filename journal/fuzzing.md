# Fuzzing

## Problem

Peer, client and disk bytes must never cause a panic, an unbounded allocation or a wrong verdict. Signatures, hashes and
checksums stop a plain byte fuzzer at the first check.

## Choices

- **The fuzzer edits authentic data.** One honest run of four engines supplies the messages, files and answers. The harness
  then repairs what an attacker could compute too: its own signatures, shard commitments and file checksums.
- **The engine target scripts a faulty validator in a live cluster.** A lone engine fed with messages would rarely hold a
  reconstruction or a download for them to disturb. The cost is a rate of 10 to 16 inputs per second.
- **The targets are a library of the main workspace,** so a change of an API breaks them at once. One libFuzzer binary
  selects the target by name, which saves 17 link steps.
- **The byte fixtures were computed from the layouts with Python and OpenSSL,** not copied from the encoder's output.

## Results

No target found a defect in the product. These are short runs on a shared, overloaded machine, and the engine's is the
shallowest: its coverage was still rising at the end.

| Target | Inputs | Seconds |
|---|---|---|
| `engine` | 9,537 | 647, in four processes |
| `signature` | 74,433, with 18.6 million signatures, most of them honest padding | 364, in two processes |
| `data_directory` | 13,203 | 60 |
| `genesis_state`, `exchange`, `history`, `client_answer` | 28,760 to 58,887 | 60 each |
| `config`, `genesis`, `transaction` | 102,296 to 492,367 | 60 each |
| The other eight | 1.2 to 3.1 million | 60 each |

`signature` ran on a CPU with AVX-512 IFMA, so it says nothing about the backends that other CPUs select.

Variants of a key file, a config, a genesis file and a trace, as users save or type them, showed no misread and no crash.
A trace with `BUY` was rejected; traces now ignore letter case.

## Wrong guesses

- **The first stall was the harness's.** It replayed a proposal that an honest validator had signed in the recorded run of
  the same chain. That validator correctly concluded that a second node had its key, and stopped signing. Recorded honest
  signatures are no longer replayed.
- The harness first ran a checkpoint to its end inside one action. A checkpoint waits for the block log write that follows
  it, so the loop never ended. It now takes one step per tick.
