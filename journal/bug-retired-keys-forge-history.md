# The keys of a retired quorum can forge a chain

**Found** in the safety review ([safety-review.md](safety-review.md)). **It is still open.**

**Cause.** A client or node without the change proof still trusts the old set.

**Why it cannot be fixed.** Both chains have valid signatures from the genesis on. Only a trusted checkpoint, which exists, or destroyed keys exclude the false one.
What a client accepts once it has the proof is [another bug](bug-retired-keys-forge-unlinked-block.md).

**Test.** `checks/known_issues/retired-keys-forge-history`.

**Cost.** None, since nothing was changed.
