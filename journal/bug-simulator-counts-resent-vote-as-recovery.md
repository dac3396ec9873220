# The simulator took a resent vote for a recovery

**Found by:** The simulator, in 1 of 10,000 new seeds (13000382, with 4 to 7 validators), as a stall of four honest validators at height 8.

**Cause:** Validator 2 had logged a prevote for height 7, but not sent it, when it got a copied disk. It set its bound to 10, and then sent that prevote from its log.
The simulator saw a first vote beyond the lost ones, and no longer counted the validator toward `f`. So it gave validator 0 a copied disk too, whose bound became 12.
Two of four validators below their bounds are a [documented stall](../docs/protocol.md#start-up-handshake), and no rule of the product was broken.

**Wrong guess:** That the seed had `empty-disk-beyond-budget`, and that the progress check had overlooked it.

**Fix:** Only a vote above the validator's durable bound ends its damage. The exemptions of a damaged node, such as from the durability checks of a start, now last until then.

**Test:** `resent_vote_below_the_bound_is_no_recovery_from_damage` runs that seed.
