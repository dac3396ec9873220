# Python's change functions overwrote a key file

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** `sign_change` and `propose_parameter_change` destroyed a key file that was given as `output`.

**Cause:** Only the argument parser of the command line refused key files, and the Python package had its own writer.

**Fix:** `jonquil_types::write_text_file` and `read_json_file` refuse a key file, so the check also covers changes, approvals, checkpoints and genesis
files that are read.

**Test:** `test_key_file_is_refused_as_any_other_file` in `python/tests/test_client.py`.

**Cost:** None.
