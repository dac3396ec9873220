# A deposit reorders unpaid payments while the pools drop them

**Found by** a model developer, as what remains of the [dropped payment](bug-dropped-payment-is-resent-after-later-one.md). It needs no fault.

**Symptom.** With the deposit 0.9 to 1.5 s after two unpaid payments, the second executed one block before the first for 2, 0 and 0 of 600 traders in three runs.

**Cause, by reading.** Each pool drops an unpaid transaction at its own audit, and the library resends it. For a moment the pools differ in which of the payments they hold. The two cases were not traced.

**What was tried.** Keeping unpaid transactions for 1 to 2 s, and dropping the last first, moved and narrowed that moment. Keeping them until they expire would remove it, but would let
transactions that pay nothing hold their origin's credit for 120 s.

**Possible fix, not tried.** A pool drops an entry that it has found unpayable once a later transaction of its signer commits, and skips it while that block is undecided.

**Test.** `checks/reproductions/late-deposit-reorders-unpaid-payments`, which does not fail in every run.

**Cost.** None, since nothing was changed.

**Resolution.** In a client session the second payment executes only after the first or its skip. The script passes, and now also counts the traders whose deposit is in the block of the second payment. See [the ports](session-ports.md).
