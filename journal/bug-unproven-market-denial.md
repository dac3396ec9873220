# An unknown market could be reported on a node's word

**Found by** a model tester of the clients' records, as an occasional `InvalidParamsError` instead of `ValueError`.

**Cause.** After a node's denial, `get_order_book` reads the certified parameters. If that read failed, or showed the market, it returned the denial.

**Fix.** It returns the failure of that read, or reads the book again.

**Test.** `denial_of_a_market_is_reported_only_with_a_proof`.

**Cost.** None.
