# A follower delays a cancel whose predecessor is invalid

**Found by** a model tester of the follower's order. It is what remains of the [lost cancel](bug-follower-loses-cancel-after-invalid-predecessor.md).

**Symptom.** A follower's only upstream pauses for 1 s. A raw call has a payment that cannot pay its fee, and a cancel-all that names it. In 3 runs of
`follower-delays-cancel-after-invalid-predecessor`, the cancel was confirmed after 3.3 to 3.4 s, and after 1.6 to 1.7 s without the payment.

**Cause.** The upstream is silent, so both are `pending`. The follower learns of the payment's refusal at its first resend, and sends the cancel without that
predecessor only at its second. The resend timeout is 800 ms, and doubles.

**Why it stays open.** The cancel is late, but not lost. An immediate resend of the successors of a refused transaction has not been tried.
