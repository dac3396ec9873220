# An unknown market was reported as a lagging node

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** With a lagging first endpoint, the error was `NodeBehind`, and the command line advised deleting the height file.

**Cause:** The first error of any node won, and only `InvalidParams` led to the check of the market.

**Fix:** `NodeBehind` and `ChainStalled` rank below other answers, and any error of a node leads to the verified check of the market.

**Test:** `an_unknown_market_is_reported_although_the_first_endpoint_is_behind` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`.

**Cost:** A failed read of a market that the client has not seen makes one more read.
