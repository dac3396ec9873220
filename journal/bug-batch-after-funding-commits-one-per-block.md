# Funded payments of one JSON-RPC batch committed one per block

**Found by:** A model tester of the RPC interface, on the unchanged programs.

**Symptom:** A batch had a funding payment and 255 payments of its recipient. Those were refused for their fee, then committed one per block, and 106 expired on an idle chain.

**Cause:** Each refused call was repeated alone, up to its confirmation, and with a new `timeoutMs`.

**Fix:** The refused calls are repeated together, and again while a pass has a success, so a chain of payers takes one block per payer. `timeoutMs` counts from the start of the group.

**Test:** `repeated_payments_of_a_batch_wait_together`.

**Cost:** See `bug-batch-repeats-exhaust-request-limit.md`.
