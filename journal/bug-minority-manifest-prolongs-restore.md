# Byzantine peers kept a validator in a restore that only they served

**Found by:** A model's review of [lying validators](lying-validators.md).

**Symptom:** After four collections without `f + 1` equal manifests, the largest group won. Two of seven validators then sent one of 1,000 chunks in 4 s, and the node ignored the checkpoint that all others had by then.

**Cause:** A validator left a restore only after 5 s without any progress.

**Fix:** While at most `f` peers offer its manifest, it asks for manifests every 5 s, and changes to an offer of `f + 1`. It takes exactly the offers that ended the restore. With a new collection,
Byzantine peers could complete the group of one honest peer to end each restore, and then withdraw.

**Test:** `restore_from_f_peers_yields_to_a_checkpoint_of_more` fails without the fix.

**Cost:** An honest restore from few peers can lose its progress once. While no `f + 1` peers agree, the slow sources may be the only ones, and still set the pace (`restore_from_f_slow_peers_yields_to_one_fast_peer`, an expected failure).
