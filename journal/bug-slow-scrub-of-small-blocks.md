# The scrub was far below its documented rate on small blocks

**Found by:** A model tester, on the unchanged programs.

**Symptom:** It took 32 s to find damage in 5.3 MB of empty blocks.

**Cause:** Each commit counted as at least 64 KiB, which allowed 128 a second, and the manual did not say so.

**Fix:** A commit counts as at least 8 KiB. Some minimum must stay, because each commit costs about ten system calls.

**Test:** `scrub_verifies_a_thousand_small_commits_in_four_steps` in `crates/workers/tests`.

**Cost:** Eight times as many reads on a chain of small blocks. The scrub took 4% of a core there, at the lowest priority, on a busy machine.
