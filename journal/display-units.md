# Symbols and decimal amounts

## Problem

Every input was the chain's integer. `--amount 1.5` failed with "invalid digit found in string", and ETH with 18 decimals could be listed against USDC
although its lowest price was 10^12 USDC and a mint of 20 ETH overflowed. Decimal input has a worse failure than either: a value that is accepted, and
wrong by a power of ten. Released programs pass `--asset GOLD --amount 1000`, which must remain 1,000 of the smallest unit.

## The syntax

| Option | Result |
|---|---|
| A decimal point selects display units | Rejected: `1` and `1.0` would differ by 10^8, and many number formatters drop `.0` |
| A symbol in `--asset` selects them | Rejected: it changes the meaning of released commands |
| A switch for the whole command | Rejected: omitting it is silent |
| A suffix, `1.5BTC` | Rejected: symbols may start with digits. `51000PEPE` is 51,000 PEPE or 5 of 1000PEPE |
| **A number, a space and the symbol** | Chosen. The symbol also detects a swapped price and quantity. It costs quotes in a shell |

One error remained: `--market BTC --price 65000`, which would sell at 0.065 USDC. No released command has a symbol in an order, so such an order refuses
every bare integer. The same holds for a tick with a lot, and for a genesis that names its assets. `--asset BTC --amount 5` cannot be refused, so its
receipt prints `0.00000005 BTC`. The README once listed that as a bug without a test. It is a limit: the manual states that result, `crates/client/tests/units.rs` requires it, and a refusal would break released commands.
Python's converter refuses `int` and `float`, and its operations keep plain integers, so typed programs that read them still check.

The conversion shifts digits in a string and parses the result as a `u64`; there is no arithmetic that could round. A decimal library was not tried: the
grammar has to be stricter than theirs, and a balance has 128 bits.

### `--asset BTC --amount 5` is no bug

A model's review of this journal listed it as a wrong answer. It breaks no promise: the manual's one rule says that a bare integer is the chain's own, and the released manual has this very command as an example, with its result.
Refusing it would break each program that follows that manual, and scaling it would multiply their payments by 10^8. The mistake sends less than was meant, never more, and the receipt shows the amount.
It is among the README's limits, and `python/tests/test_markets.py` asserts that receipt.

## The price scale

The smallest scale that expresses the tick is 10^3 for BTC at 0.10 USDC. But a finer tick would then change the scale, and with it the meaning of every
integer price in every running program. So the scale is 10^decimals of the traded asset, an integer price is an amount of the quote asset per whole unit,
and only a tick below the quote's smallest unit raises it. A listed market keeps its scale whenever that suffices.

An order does not sign its scale, so a proposal rescales only a market that is already closed. Two first attempts were wrong, and tests on real nodes showed both:

- Markets without symbols were exempt, so that a market of the genesis needed one change instead of two. A pending ask for 200,000 then sold for 200. The exemption is gone.
- Histories used the current scale, and printed an order at 65,000.1 USDC as 6,500.01. A client has the proofs of all changes, so it now prints the integer for a block
  before the last change of the scale. It does not reconstruct the old scale, because a proof does not show whether execution ignored the change.

A program that kept its units across a closing, a rescale and a reopening still signed wrong prices, and nothing enforced the wait for pending orders.

| Option | Result |
|---|---|
| The library compares the scale before it submits | A price is a plain integer by then, and an idle client has not seen the change |
| The chain refuses orders from before the rescale | Covers pending orders, but not new ones with old units |
| Orders sign the scale | Exact, but a new field in every interface, which each program with integer prices would have to supply |
| **The listing fixes the scale** | One check. It replaces the closing, the wait and the scales of old blocks |

The cost: a market that was listed with scale 1 keeps it, and a finer tick than that can express needs a new asset.

## What counts as realistic

A listing states no price, so the limits follow from the tick. They are judgements, not measurements. An amount must hold 10^9 whole units, which allows
10 decimals. At a price of 1,000 ticks the largest quantity must be worth a million of the quote asset, which leaves 7 decimals at a tick of 10^-9. The first version
converted the lot before this check, where 18 decimals would have failed as an overflow, without the decimals that fit.

Approvals are signed offline, where the units are unknown. Putting them into the change file would let its author mislabel a value, so `sign` prints the
integers, and `describe` adds units that it reads with a proof.

## The reference model

The model in `checks/` follows the written rules. In one run of the `markets` scenario it agreed on 3,841 transactions, with 272 trades and 422 sponsored
transactions. It first differed in one point by its own fault: a market with only an order end has events. Writing the rejected vectors found one fault in the
product: an allowance for a small-order key was admitted.

Random traders alone produced 4 failures with `insufficient_deposit` and 8 filled fill-or-kill orders, against a required 5. A scripted pair of traders raised that to 64 and 121.
The scenario has no step fee; only `vectors/execution.json` compares that with the model, and only for matches.

## Timing

Four local validators, 80 ms blocks, 34 assets and a release build, on 8 cores of a shared machine with a load average above 100.

| Command or call | Runs | Median, ms | Maximum, ms |
|---|---|---|---|
| `tx place --sign-only` with integers | 10 | 17 | 20 |
| The same with symbols, which reads the parameters | 10 | 21 | 25 |
| `tx place` with symbols, confirmed | 10 | 90 | 167 |
| `tx grant-allowance` | 10 | 155 | 170 |
| `tx grant-allowance` and `tx revoke-allowance` | 10 | 168 | 323 |
| `query order`, `order-history`, `allowance` | 10 | 14, 17, 16 | 26 |
| `watch order-ends`, replaying 10 heights | 10 | 19 | 28 |
| `parameters propose`, `describe` | 10 | 21, 12 | 26 |
| Python `get_units`, `get_order`, `get_allowance` | 100 | 0.21, 0.13, 0.18 | 5.0 |
| Python `get_order_history`, `describe_change` | 100 | 0.39, 0.45 | 5.3 |
| Python `build_place` | 10,000 | 0.0025 | 4.1 |
| The whole tutorial | 3 | 1,518 | 1,622 |

A confirmed command takes one or two blocks, depending on when it starts.
