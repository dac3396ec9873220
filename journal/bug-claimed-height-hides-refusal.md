# An upstream's false height hid that a nonce was used

**Found by:** A model tester, on the unchanged programs.

**Symptom:** One upstream put a huge height into its refusals. The follower answered a transaction with a used nonce with `NodeBehind` instead of `InvalidTransaction`, every time, although its other upstream was honest.

**Cause:** Before it searches for a refused transaction, the RPC server waits for the height of the refusal. The forwarder passed on the highest claim of any upstream.

**Fix:** The claim counts only up to the highest verified certificate.

**Test:** `refusal_waits_for_no_height_without_a_certificate`.

**Cost:** A refusal that overtakes its certificate is decided after the read barrier of the hold, a round trip later.
