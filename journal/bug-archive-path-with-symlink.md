# A node checked one archive directory, and filled another

**Found by:** A model tester that tried public bug reports on the unchanged programs.

**Symptom:** With a home that is a symbolic link and the archive `../archive`, the objects went to a new directory beside the link.

**Cause:** The existence check resolved `..` through the kernel, and the object path resolved it as text.

**Fix:** Each request canonicalizes the path. If only the directory of the old resolution has the chain's objects, the node keeps using it and logs how to move
it, because it may have the only copy.

**Test:** `parent_directory_follows_a_symbolic_link` in `crates/archive/tests/locations.rs`.
