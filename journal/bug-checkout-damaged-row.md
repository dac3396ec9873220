# The library reported an expiry for damaged bytes

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** With one flipped signature bit in its database and a paused endpoint, `checkout.py` paid a second time.

**Cause:** Only the path of a refusal checked the signature. The end of a window and `resolve_transaction` proved the absence of bytes that were never
the payment.

**Fix:** `resolve_transaction`, the only source of `Expired`, checks the signature first, and returns `Unknown(InvalidSignature)`.

**Test:** `bytes_with_an_invalid_signature_never_expire` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`.

**Cost:** One signature check per transaction whose window ends unconfirmed.
