# A home that `testnet` 0.1.0 wrote did not start

Found by a model tester of the operator's tools.

**Symptom.** The node exited because `config.toml` had the unknown key `max_extra_age`.

**Cause.** `testnet` and `localnet` write every key, and a later commit removed that one.

**Fix.** The key is dropped before the file is decoded. Every other unknown key remains an error.

**Test.** `config_accepts_the_obsolete_key_that_testnet_wrote`.

**Cost.** None.
