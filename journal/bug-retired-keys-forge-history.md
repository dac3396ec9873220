# The keys of a retired quorum can forge a chain

**Found** in the safety review ([safety-review.md](safety-review.md)). This file rests on the code; no run was made for it.

**Cause.** A client without the change proof still trusts the old set. With the proof, `check_epoch_end` in
`crates/types/src/validator_history.rs` rejects another last block and any later time, but accepts any lower height that the old
set signs.

**Why it cannot be fixed.** For a client without the proof, both chains have valid signatures from the genesis on. Only a trusted
checkpoint, which exists, or destroyed keys exclude the false one.

**The second half can be fixed.** The proof fixes the epoch's last header, and each header names its parent. A client could
therefore require a chain of headers from an old height to that one, and take the result from the certificate that the block `W`
heights later carries. That costs one header per height in between, or a new accumulator of block IDs in the header for a short
proof. Neither was built.
