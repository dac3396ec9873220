# Waiting skips starved scheduled payments, and held back gossip

**Found by:** Model testers of the core and of overload, on the unchanged programs.

**Symptom:** 36,000 skips with successors 100 s ahead kept every post-dated payment out of 173 empty blocks, for no fee. One such skip per origin kept a
restarted validator from proposing any of the others' transactions.

**Cause:** The pool scheduled a skip by its own `valid_from`, although only its successor selects it. It counted as matured for up to 120 s, used up the
selection's limit on blocked entries, and kept its gossip batch unsettled. Moving it to the post-dated set also changed its slot, which caused
[a panic](bug-two-skips-crash.md).

**Fix:** `store_entry` gives every skip `Location::Dependent`, which is in no queue or cursor. A post-dated successor changes only the capacity that it counts
toward, so every entry keeps its slot. Gossip orders a skip by its successor's `valid_from`.

**Test:** `waiting_skips_delay_no_matured_transaction` in `crates/mempool/tests/pool/sessions.rs`, and
`skip_of_a_distant_successor_holds_back_no_later_gossip` in `crates/engine/src/ingress/tests/sessions.rs`.

**Cost:** A skip no longer takes its signer into the priority lane, and `selectable_transaction_count` leaves skips out.
