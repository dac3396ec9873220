# `archive verify` called intact bundles forged

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** After the loss of one bundle with a parameter change, it reported an invalid signature for every later bundle, and never named the missing heights.

**Cause:** It used the last known epoch after a gap, and listed only the gaps below the last verified height. It also checked a partial manifest before the one
with the change of its bundle.

**Fix:** A certificate that fails after a gap in the current epoch makes its manifest unverifiable, which is a fault of its own. Gaps are listed up to the last
bundle. The manifests of a bundle are retried while any succeeds, and a change counts only once its certificate is verified.

**Test:** `verification_names_a_missing_change_and_accepts_a_partial_manifest` in `crates/archive/tests/archiver.rs`.
