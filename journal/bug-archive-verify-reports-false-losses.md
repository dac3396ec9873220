# `archive verify` reported losses that were none

**Found by:** A model tester of the operator's tools, with `checks/reproductions/archive-verify-calls-refused-heights-missing`, and as a lead.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `503 SlowDown`, intact heights "are missing" | Every unverified height counted as missing | Those of a bundle with an error response or a read error "could not be read" | `verification_calls_no_refused_height_missing` |
| Exit code 1 for good after a repaired loss, although every height was verified | No node deletes the manifest whose data object was lost | Such a manifest is no fault if others have all its heights | `superseded_manifest_without_its_data_is_no_fault` |

**Cost:** None. A damaged object is still a fault, also if it is superseded.
