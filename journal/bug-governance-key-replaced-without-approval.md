# Voting keys replaced a governance key in one change

**Found by:** A model tester, on the unchanged programs.

**Symptom:** One change removed a validator, added its name with another governance key, and gave the old key to a second added validator. The old key never signed.

**Cause:** A governance key counted as kept if any validator of the next set had it.

**Fix:** From rules version 6 on, a governance key must approve a change that moves it to another name, or that adds its name with another key. The second condition is
needed because names need not be unique: the proposed fix alone accepted two added validators of one name. `submit`, RPC, gossip and the validation of a block apply the rule.

A change proof does not state its block's rules version, so the Rust and TypeScript clients verify a proof as before, and stored changes still verify. A new version of
the change would not protect them: keys that can forge a proof can use the old version, or forge a removal and an addition. It would stop every released client.

**Test:** `governance_key_and_its_name_part_only_with_its_approval` in `crates/types/tests/validator_changes.rs`, and
`a_moved_governance_key_must_approve_from_version_6_on` in `crates/engine/tests/signing_guard/rules_versions.rs`.

**Cost:** Renaming a validator needs its governance key.
