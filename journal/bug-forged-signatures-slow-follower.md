# Forged signatures slowed all submissions of a follower

**Found by** a model's reading of the forwarder ([fair-queue.md](fair-queue.md)). The slowdown was not measured.

**Cause.** One thread verifies the calls of all clients in common batches. One forged signature makes its batch several times dearer, and nothing limited their number.

**Fix.** A client that has sent one is isolated for 5 s, as on a validator. Its calls are verified in a batch of their own, and such clients have equal shares of about 500 forged signatures a second. A client whose debt reaches 256 ms gets `RateLimited` ([the shares](bug-idle-forgers-get-cancels-refused.md)).

**What failed.** The first version had one budget for all isolated clients, and charged valid signatures too. A model tester showed that after one bad signature, another address's forgeries got 32 of 40 valid cancels refused,
and the client's own 900 payments 15 of 40. `one_forged_signature_gets_no_valid_transaction_of_its_client_refused` fails with that version.

**Test.** `forged_signatures_are_verified_at_a_bounded_rate_that_limits_no_other_client`. Without the fix all 300 forged signatures are verified, with it 117.

**Cost.** Honest users of a flooding forger's address are refused with it. A client's first forged call still slows one common batch.
