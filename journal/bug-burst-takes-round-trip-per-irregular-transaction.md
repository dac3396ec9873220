# A burst took one round trip for each irregular transaction

**Found by** a model tester of the fix for [signer order](bug-reorder-at-failover-in-overload.md), which caused it.

**Symptom.** At a round trip of 100 ms, a cancel behind 100 payments took 5 to 14 s if their windows were slightly out of order, or half of them repeated a nonce.

**Cause.** Each such transaction broke the chain of predecessors, so the rest was refused and resent.

**Fix.** Until its stream moves, a transaction is no old resubmission if it was signed after the stream's first and all that the client has resolved. One that repeats the nonce of an unresolved
entry is nobody's predecessor.

**Test.** `burst_with_swapped_windows_or_a_repeated_nonce_is_one_chain`.

**Cost.** A duplicate, or a transaction that another client has sent, can lose the order if a node also refuses a transaction and its answer is lost. Nonces that are already committed still take a round each.
