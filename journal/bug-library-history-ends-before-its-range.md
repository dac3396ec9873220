# A Rust or Python history could end before its range

**Found by:** A model tester of the connectors, as an untried lead.

**Symptom:** The first endpoint was behind `to_height` or a past `to_time` by less than `max_block_age`. The history lacked a payment of its range that a second endpoint had. Only the page's header showed that.

**Cause:** The library asked other endpoints only for an outdated answer. TypeScript and the command line had been fixed by themselves.

**Fix:** If the first page ends before such a bound, the library asks every endpoint for its latest block, and reads the page again at the first one that has the bound.

**Rejected:** Requiring `to_height`, as TypeScript does. Rust and Python programs may pass a future height, and would then get an error.

**Cost:** A bound that no endpoint has reached costs one call to each, and the timeouts of silent ones.

**Test:** `range_is_complete_although_the_first_node_is_slightly_behind_its_end`.
