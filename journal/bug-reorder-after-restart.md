# Lost gossip reordered one signer's transactions

**Found by** a model tester of the core, and by a model's reading of the eased gossip tests.

**Symptom.** After the restart of another validator, a payment executed before its predecessor. On virtual time, 9% of the deliveries were out of
order at 5% frame loss, and 20% while a third of the relays dropped batches.

**Cause.** A receiver delivered the batches behind a missing one after 60 ms, and pulled the missing one after 400 ms, one predecessor per round trip.
A batch that the engine dropped (far behind, no capacity) counted as received. A proposal in between had the later transaction without the earlier one.

**Fix.** Each batch states how many of its predecessors may have a pending transaction. A receiver stores a batch at once, for reconstruction, but
verifies and proposes it only after those predecessors. The wait ends with a pull, which now returns the whole gap, or when a later batch shows that the gap
has committed. After 4 s a held batch is discarded, never released. A dropped batch counts as lost. The origin keeps pending batches for pulls.

**Tests.** `no_timeout_releases_a_batch_before_a_pending_predecessor`, `one_pull_recovers_all_batches_of_an_outage_in_order` and
`gossip_behind_a_dropped_batch_serves_only_reconstruction_until_that_arrives_or_commits`. The tests with dropping relays and with 5% loss now allow no reordering.

**Cost.** The validator messages have a new version, and a batch has 4 more bytes. After a loss, the receiver proposes nothing newer of that origin for 400 ms plus a
round trip. With 100 validators and a third of the relays dropping, the time until a receiver may propose a transaction has a median of 587 ms and a p99 of 945 ms,
until those relays are suspended.

**The last batch before a silence** is recovered within 800 ms again, as `the_last_batch_before_silence_is_recovered` requires. The origin's direct notice
follows 400 ms after that batch, and a receiver pulls at once instead of waiting another 400 ms. A relay that is 400 ms late with such a batch now counts as withholding it.
A pull also makes a silent origin announce that its batches have committed (`a_silent_origin_ends_the_wait_for_a_gap_that_has_committed`). Without that, a
receiver that had lost all four replies kept discarding and pulling the later batches.

**Not covered.** A transaction that is more than 4 s before its `valid_from` holds back no gossip, because it could do so for two minutes.

## Two bounds of the earlier gossip tests

**A gap that no pull can fill delayed its successors by at most 60 ms.** That contradicts a signer's order whenever the lost transaction stays pending for longer: the
receiver would propose the successor without it. It cannot hold back only that signer, because it does not know the signers of a batch that it lacks, and in that test all
transactions have one signer. `an_unrecoverable_gap_blocks_until_its_transactions_commit` requires the release with the first batch after the commit. That is the old 60 ms, or less, for a
commit after 100 ms, and up to 260 ms for one after 300 ms.

**A flood behind gaps held at most 512 KiB of an origin in `gossip`,** which passed the excess on, out of order, to the 32 MiB of unverified gossip. An origin could thus
hold 32.5 MiB. Held and released batches now share the 32 MiB, as `batches_behind_a_gap_and_released_ones_share_the_byte_limit_of_their_origin` requires, and `gossip` keeps no batch, only
the digests of 1,024. A limit of 512 KiB for the held ones would drop most of what an honest origin sends during one pull at 20,000 tx/s, which is 2 MB.
