# Three wrong values for readers

**Found by:** a model tester, who wrote an indexer and a statement export.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Python raised `ValueError` for a skip in a valid block | Its getters treated a payload that does not decode as an error | They return `None` or an empty value. A faulty proposer can include invalid payloads too, so `vectors/contents.json` has every kind for all three libraries. It showed that TypeScript threw on version 1 with an empty payload | `every_kind_of_block_content_decodes` |
| `watch fills --account` printed a maker's sale as `buy` | Each line had the taker's side, without a label | A line has the side and the role of the account, or else of the taker | `payments_orders_and_queries_are_verified` |
| After a change from 8 to 6 decimals, an export showed a past mint of 1 BTC as 100 | Amounts are integers, and exports use the current units | From rules version 7, an asset with a symbol keeps its decimals | `asset_with_a_symbol_keeps_its_decimals_from_rules_version_7` |

Refusing the last change only for an asset with a supply would miss one that was minted and burned, and signed mints. Exporting with the units of each row's epoch would need a state that no node keeps.
The cost is that a listing with wrong decimals needs a new asset. A change that a chain has made under earlier rules still shows in its exports.
