# A price scale that never rounds, and fees that round against the trader

**Problem.** A price was an integer count of quote units per base unit. The smallest tick of BTC against USDC was 100 USDC, a trade of 50,000 USDC earned the flat fee,
and a market could not be paused.

## Scale

| Option | Result |
|---|---|
| Round each fill | The parts of a bid no longer sum to its hold, so each order stores one, and small fills can gain from rounding |
| Quote prices per lot | Every change of the lot changes what a price means |
| **A power of ten that divides tick times lot** | Exact, and a hold stays a function of price and quantity. The book must be empty for a change |

An empty book is the first condition of a change that can become false between its approval and its block. Execution then ignores the whole change. Closing the market first rules that out.
An order does not sign the scale. A rule on `valid_from` would stop pending orders, but not a client with cached parameters, and would refuse the orders of slow clocks. The manual asks for 120 s of closure instead.

The bounds of the fee check used `price * quantity`, which is too large by the scale: any account with two transactions in flight after a bid would have made the proposer execute its draft.
Debits are now summed with the scales, the deposit and the step fee. That also deleted the separate count of deposits.

## Fees

Each side pays in what it receives, so a fill needs no further hold. The rebate is in the asset of the taker's fee. In the maker's received asset, the fee account would have needed an inventory.
Fees round up and the rebate down; a test splits one fill into up to 5,040. The fee account is credited once per block and asset.

Released clients reject further bytes in a fill. A separate topic would have kept them running with wrong totals, and left a confirmation without its fees.
So a flag in the byte of the side announces the fees: markets without fees keep their bytes, and in the others a released client cannot decode the fill.
The rules are under `7 ‖ market`, in a range that those clients prove and ignore. Prefix 0 would have exceeded that range's 10,000 entries with 9,999 markets.

## Closing

Each block cancels 4,096 orders, a quarter of its limit, after the deadlines. A market cannot reopen before that has ended, or stale orders would trade again.

**Found on the way.** New random cases showed that a replacement did not count the refund of its old deposit toward its hold, as the reference model did. It does now.
