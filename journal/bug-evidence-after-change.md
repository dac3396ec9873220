# Evidence named an honest validator after a set change

Found by a model tester of the operator's tools.

**Symptom.** After the removal of an equivocator, `getEvidence` and the runbook led to the validator that had inherited its index.

**Cause.** Evidence holds the index that its signer had in its own epoch. The store also counted its limit of four pairs by index, so the next holder of an index could equivocate unrecorded.

**Fix.** The signature identifies the epoch, and so the key, also just above the end of an epoch. `getEvidence` adds `publicKey` and `epoch`, and the store counts by key. The file
format is unchanged.

**Test.** `evidence_limit_follows_the_key_across_a_change` and `timelines_and_evidence_are_served`.

**Cost.** One signature check per record for each `getEvidence`, and one per insertion.
