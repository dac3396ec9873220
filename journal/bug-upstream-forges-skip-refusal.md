# A faulty upstream got a funded payment refused for good

**Found by:** A model tester of followers, with a proxy before an unchanged validator's feed.

**Symptom:** The first upstream answered `SkipWithoutSuccessor` to a payment, and the honest second one was cut off. The follower answered `InvalidTransaction`
with `retry: never`, and the same bytes then confirmed through a validator.

**Cause:** The follower checked an upstream's claims about nonces, signatures, fees, `NotYetValid` and `Expired`, but not this one, the last final refusal.

**Fix:** That claim about anything but a skip counts as `NodeBehind`.

**Test:** `an_upstream_cannot_call_a_payment_a_skip_without_a_successor`.
