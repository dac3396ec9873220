# A failed `init` or `keys generate` blocked its retry

**Found by:** A model tester, as a lead, and reproduced with a file size limit of 0.

**Symptom:** After a failed write, as on a full disk, `keys generate` left an empty key file, and `init` a partial home. The retry failed with "exists".

**Cause:** Both refuse to overwrite, and neither removed its own files after an error.

**Fix:** `write_key_file` removes the file that it has created, also for Python. `init` removes its configuration, key and empty vote log, unless the home holds another key. It has not printed the public key by then.

**Limit:** A process that is killed between two writes still leaves a partial home, which the operator must remove. A retry cannot tell it from a home whose key is in use.

**Test:** `failed_write_leaves_nothing_that_blocks_a_retry`.
