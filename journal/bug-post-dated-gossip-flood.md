# A flood of post-dated gossip made accepted payments expire

**Found by** a model tester of the fix for the [gossip flood](bug-gossip-flood-backlog.md).

**Symptom.** With the flooding validator's clock 10 s ahead, about 60% of the post-dated payments that an honest validator had accepted expired.

**Cause.** Post-dated transactions have their own capacity and selection, which that fix left alone. Matured ones were taken by `valid_from` only, so the flood's backlog came first.

**Fix.** Origins take turns by the work that they have had. A turn goes to the earliest matured transaction of its signer, of any origin, so each signer's order holds.

**Test.** `matured_transactions_of_a_flooding_origin_starve_no_other_origin_and_signers_keep_their_order`.

**Cost.** A second index of the post-dated transactions, and a lookup in it for each one that is selected.

**Not changed.** Matured transactions still get only the space that others leave, and 16 places. While a flood keeps every block full, more than that can expire.
Post-dated transactions earn [relay upload](bug-gossip-relay-amplification.md) when they enter the pool, because any client may send as many through an honest validator.
