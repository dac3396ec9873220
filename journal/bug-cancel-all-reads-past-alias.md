# A cancel-all read 65 orders for each alias that it skipped

**Found by:** A model tester of the core, on the unchanged programs.

**Symptom:** One account with 8,400 aliases, and 65 orders with greater IDs, sent a cancel-all of cost 5 per block. Each took twice the CPU time of its
charged steps, and four validators fell from 25 to between 11 and 20 blocks a second.

**Cause:** Before each alias, the cancel-all listed and decoded a batch of orders, and compared their IDs with the alias only afterwards. No step paid for those reads.

**Fix:** The listing stops at the alias. No result changes.

**Test:** `selection_reads_no_order_from_end_id_on` in `crates/exchange/src/cancel_all.rs`.

**Cost:** None. The charged steps remain: at a `step_fee` of 0, one fee still buys a block's whole limit on skips.
