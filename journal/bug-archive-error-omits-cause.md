# A bucket's errors omitted their cause

**Found by:** A model tester that tried public bug reports on the unchanged programs.

**Symptom:** An untrusted certificate was logged as `error sending request`, like a closed port. Without system certificates the node exited with `builder
error`.

**Cause:** Only the outermost error was printed.

**Fix:** The message includes the chain of causes.

**Test:** `transport_error_names_its_cause` in `crates/archive/tests/locations.rs`.
