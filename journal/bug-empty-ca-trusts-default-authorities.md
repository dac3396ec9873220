# An empty `ca` trusted the default authorities

**Found by:** A model tester, from the lead of another.

**Symptom:** With `ca: ""`, as read from an empty file, the TypeScript client sent its `authorization` to a server that only the default authorities trust.

**Cause:** Node.js takes an empty string for an absent option.

**Fix:** The constructor throws unless `ca` has a PEM certificate, as the Rust client does for `ca_file`.

**Test:** "does not select the default authorities" in `typescript/test/unit/reads.test.js`.
