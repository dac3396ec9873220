# The payer of an unpaid cancel was the trade key

**Found by:** A model tester of the clients, in 11 of 11,233 random transactions.

**Symptom:** An authorized trade key's cancel with former IDs or a sponsor was included with `insufficient_fee`. Each library, the command line and the RPC stated the key as its `payer`, instead of its account. The fee was 0.

**Cause:** Earlier rules give that receipt to a payload that they cannot decode, and a reader does not know the version. So the *sender* of such a transaction is its signer, and the payer was derived from the sender.

**Fix:** Only an authorized key's receipt has the recipient link of its account, so the payer is that account if the link is present. The links and the pages of charges that a history needs are unchanged, so earlier nodes and readers still agree on them.

**Test:** `payer_of_an_unpaid_cancel_is_the_account_only_if_the_trade_key_is_authorized`, `reads.test.js`, and `checks/reproductions/unpaid-cancel-names-trade-key-as-payer`.
