# Short IDs with a narrow prefix drew no complaint

**Found by** a model's reading of the [complaint about false short IDs](bug-honest-proposer-skipped.md), and reproduced in a unit test.

**Symptom.** A proposer that announces true short IDs with a narrow prefix makes every validator repair its whole block, because the pool's index matches none. Nobody complained.

**Cause.** The check compared only the width of the keyed part with the own setting.

**Fix.** It also compares the width of the prefix.

**Test.** `signer_of_short_ids_with_a_narrow_prefix_is_reported`.

**Cost.** A validator that lowers `prefix_bits` alone draws complaints.
