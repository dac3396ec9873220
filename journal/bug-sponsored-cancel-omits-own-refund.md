# A sponsored transaction's history entry omitted its account's refund

**Found by:** A model tester of the exchange.

**Symptom:** An account cancelled, with a sponsor, an order whose deposit it had paid itself. 800 moved to its free balance, and its entry stated `refund: 0`.

**Cause:** A block recorded only the charges of the payer, and every reader gave the other accounts zeros.

**Fix:** From rules version 6, the record has a fourth amount for the sponsored account. A node proves the record in that account's history too, and the
readers require it.

**Test:** `sponsored_transaction_states_the_refund_of_its_account_from_rules_version_6` in `crates/exchange/tests/sponsors.rs`,
`test_sponsored_cancel_states_the_refund_of_its_account` in `python/tests/test_charges.py`, and its counterpart in `typescript/test/nodes/exchange.test.js`.

**Cost:** A sponsored account's history has the proof of one more topic per block. A new client rejects such a history from an older node. Stored blocks of
version 5 lack the amount, so their entries keep `refund: 0`, as the expected failure `sponsored_transaction_of_rules_version_5_states_the_refund_of_its_account` shows.
