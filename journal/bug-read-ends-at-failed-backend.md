# A read asked each endpoint only once

**Found by:** Model reviewers, as limits of the fixes for [load balancers](load-balancers.md) and [large receipts](bug-sweep-lookup-times-out.md).

**Symptom:** Behind a load balancer, a read from a frozen or lying backend failed although another was healthy. A lookup whose receipt timed out on a slow link returned another endpoint's `Unknown`.

**Cause:** A timeout or a false answer ended an endpoint's part in a read. Only a lookup without any answer was repeated.

**Fix:** A verified read without a result repeats each such call once. It uses a new connection, which must first prove a latest block within half of `request_timeout`.
A node that is still sending keeps its connection, and only a lookup is repeated there. A repeated lookup has the bulk timeout.

**Rejected:** Repeating without that probe, which had tripled the wait for a silent node. `get_status` and the other unverified calls are not repeated, because they describe one node.

**Cost:** A read that fails at a silent node takes up to `connect_timeout` and 750 ms longer. A faulty node that answers the probe can hold the lookup of an absent transaction for one bulk timeout.

**Tests:** `read_leaves_a_backend_that_freezes`, `read_leaves_a_backend_whose_answer_is_false` and `a_slow_receipt_is_looked_up_although_another_node_lacks_its_block`.

## A backend that claims a false height

**Symptom:** An outdated backend that claimed a high height won each comparison of a search, so reads stayed outdated.

**Fix:** A search compares the verified latest blocks. It asks the candidate first, so one honest process never seems ahead of itself, and a copied `startedAt` no longer hides a better backend.
A candidate whose block cannot be verified counts with its claim, because the client may lack a change proof. The present backend then counts with height 0, if it is another process.

**Rejected:** Moving after every failure would replace connections throughout a stall or an overload.

**Cost:** Two more calls and one more round trip per trial.

**A backend that proves the current block and withholds other answers** at first kept its connection. Treating `NodeBehind` from the only endpoint like a false answer, with one repetition on a new connection, left it.
But an honest backend gives that answer too: in `search_keeps_a_current_backend_whose_epoch_is_new_to_the_client`, the client then left a backend at height 402 for one at 201.
Now a search repeats the last refused read on its first trial connection, if the present backend proves the height that the read requires. It keeps the trial if that answers and the present one refuses again
(`read_leaves_a_current_backend_that_withholds_state`).

**Limit:** A backend that refuses `getStatus` keeps its connection. The balancer is then a faulty endpoint, and the client needs a second one.

**Test:** `read_leaves_a_backend_that_claims_a_false_height`.

## A current backend in a new epoch

**Found by:** A model tester of the clients, as a lead from reading the fix above.

**Symptom:** A search replaced a backend at height 402 by one at height 201.

**Cause:** The client lacked the proof of a validator set change, so the present backend's block failed verification and counted as height 0.

**Fix:** After a failed certificate, the search fetches the change proofs on that same connection, and verifies the block again. If that call fails too, the backend still counts as height 0.

**Test:** `search_keeps_a_current_backend_whose_epoch_is_new_to_the_client`.
