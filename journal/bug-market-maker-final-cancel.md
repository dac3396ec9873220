# `market_maker.py` exited at the first refusal of its final cancel

**Found by** a model tester of the clients' records, in the code.

**Symptom.** After Ctrl-C during a refusal, its orders stayed open until the cancel deadline.

**Cause.** It submitted that cancel only once.

**Fix.** It repeats the cancel for 30 s.

**Test.** `test_final_cancel_is_repeated_after_a_refusal`.

**Cost.** Without a working endpoint, the exit takes that long, or a second Ctrl-C.
