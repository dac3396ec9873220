# A burst took one round trip for each irregular transaction

**Found by** a model tester of the fix for [signer order](bug-reorder-at-failover-in-overload.md), which caused it.

**Symptom.** At a round trip of 100 ms, a cancel behind 100 payments took 5 to 14 s if their windows were slightly out of order, or half of them repeated a nonce.

**Cause.** Each such transaction broke the chain of predecessors, so the rest was refused and resent.

**Fix.** A [chain sum](bug-reorder-after-lost-refusal.md) makes the order of the windows irrelevant. A transaction that repeats the nonce of an unresolved one is
[passed](bug-passed-duplicate-nonce-is-resent.md).

**Test.** `burst_with_swapped_windows_or_a_repeated_nonce_is_one_chain`.

**Cost.** That of those two fixes.
