# A rebuilt vote log adopted the lock of an ended epoch

Found by a model tester of the operator's tools.

**Symptom.** `recover vote-log`, with honest and complete exports, forked the chain and erased a confirmed payment. With the exports in the other order it did not.

**Cause.** Each export was filtered by the change proofs read so far. An exporter that had missed a change kept its locks above the end of its epoch. Rounds restart in each
epoch, so such a lock outranked the true one. The locks of a restored home were not filtered at all.

**Fix.** The proofs of all exports are added first. The signatures of a vote or a lock then decide its epoch, and those of an epoch above its last height are dropped, also
from the home's own log. The exports are sorted, so that equal locks with different signers give one result. The signer drops such locks too, at a start and at each change,
which repairs a log that the old command wrote.

**Test.** `rebuilt_vote_log_has_no_lock_of_an_ended_epoch_in_any_order_of_the_exports` runs all six orders after a set change, a parameter change and both, on an empty and on a
restored home. `start_drops_a_lock_of_an_ended_epoch_from_a_log_of_the_next` covers the signer.

**Cost.** At a change, each lock above it is verified once more.
