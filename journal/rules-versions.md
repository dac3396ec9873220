# A version for the execution rules

Bounded blocks, voiding cancels and prepaid removals change results, and a start or an archive follower executes old blocks
again. Each block must therefore state its rules, while clients of 0.1.0 keep verifying.

| Option | Result |
|---|---|
| A header field | Changes every block ID that a client computes |
| An activation height in the config | Not certified, so nodes could disagree |
| A leading version byte in the metadata | My first design. Headers and change proofs still verify, but `getBlock` with `detail: full` returns the metadata, which the old client decodes and hashes |
| **A reputation entry with a reserved validator index** | 14 bytes a block. The layout and the hash function stay, and later fields can take further indexes |

An unknown version decodes, and fails only at execution. A decoding error would count as damage on the disk, where a start
discards the later blocks, and as a bad peer on the wire.

Because the old binary also decodes the new blocks, it would execute them under the old rules. The segment format has a new
version for that reason alone.

Rejecting every version 1 proposal would stall a chain that was stopped with more than `f` validators locked on one. Such a block
is valid but not fresh, like one with an implausible time, so only an existing prevote quorum revives it. Voters also require at least
the parent's version. Sync does not check that again, since a certificate proves that honest voters did.

`checks/check_upgrade.py` runs the procedure with both binaries.
