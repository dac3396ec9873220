# A validator that had missed a change could not join the new validators

**Found by:** A model tester of the core, from a reading of the code. The first test below reproduces it.

**Symptom:** Two of four validators were replaced while a third was down. When it returned and the fourth was down, the chain stalled with three running validators.

**Cause:** It rejected the keys of the added validators, and only a peer could send it the change proof.

**Fix:** A dialer whose key is rejected sends the proofs that the listener lacks, on an anonymous TLS connection that carries nothing else. A proof needs a quorum of the keys that the listener
already trusts, and those keys could connect anyway, so this admits no new forgery. The redial delay restarts whenever the listener's epoch has advanced: at 5 s per 16 proofs,
a model tester saw 201 missed changes take 40 s.

**Test:** `validator_that_missed_changes_joins_validators_whose_keys_it_does_not_know` in `crates/cli/tests/operations`, and
`rejected_dialer_delivers_its_proofs_within_the_limit_and_gets_no_session` in `crates/network/tests`.

**Cost:** A third TLS handshake per rejected dial. Anyone who reaches the peer port can read the node's epoch, make it buffer 256 KiB per pending handshake, and use a tenth of the
connector thread for verification. A flood of connections can delay the proofs, as it can any handshake.
