# Forged submissions took the turns of the signer that they named

**Found by** a model's reading of the admission queue.

**Symptom.** In an overload, a flood with invalid signatures could get another user's transactions and cancels refused. No run on real processes has shown it.

**Cause.** The queue gave turns by signer, before any signature check. The flood also made that signer too large for the cancel exemption.

**Fix.** Turns, that exemption and the refusal of later submissions are by connection and signer.

**Test.** `forged_submissions_of_another_connection_take_no_turn_of_their_signer`.

**Cost.** A signer gets a turn per connection, as a client always could per key. What followers forward counts as one connection.
