# A scan accepted a false commit from a transaction's payload

**Found by:** A model's reading of the code; a test on the block log confirmed it.

**Symptom:** A payload held a body, receipts and a commit, framed for their exact file offsets. After one flipped bit in the header of the enclosing frame,
or a power loss that tore it, the log returned that false block. A replay verifies no signature, so it would have executed it.

**Cause:** After an invalid header, the scan searched for the next valid one. A header's checksum covers only its offset and fields, which a user can predict.

**Fix:** Each record of segment version 3 begins with a random 64-bit tag of its segment, and the search needs that tag. The scan learns it from the first record.
A header with one wrong bit is corrected without a search, also in older segments. Verifying certificates instead would need the validator history, which may
itself come from the log, and would let forged lengths hide true records.

The other files accept no frame from a search. The vote log searches only to tell damage from a torn tail, where a false match gives "damaged", the safe answer.
Checkpoints, indexes and the small files are read at known offsets.

**Test:** `crates/storage/tests/storage/forged_frames.rs`.

**Cost:** 27 bytes per block, a new format version, and one more small read per record that is served to a peer. A scan without a tag ends at a header with
several wrong bits: in an older segment, or if the first sector of the file is lost. The later blocks of that segment then come from peers, and the file is kept.
