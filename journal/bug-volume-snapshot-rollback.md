# A restored volume snapshot is not detected

**Found** by a model's review of the project's records. In `volume-snapshot-rollback`, two of four validators return to a snapshot
while the only other signer of a payment is down. Both become active with `rollbacks_detected` at 0, and another block is
certified at the payment's height. Restored from file copies, they wait instead. The script emulates the snapshot by keeping the
marker's inode.

**Cause.** A snapshot restores the vote log together with its marker, and no running peer holds a lost vote. After 2 s each node
counts itself in the handshake.

**Why it stays open.** Its disk and its peers' answers are those of a restart with `f` validators down, which must need no
operator. A fix needs a counter outside the volume, such as a TPM or a remote signer. Each such rollback counts toward `f`, so the
fork needs more than `f` faults.

**Test.** `checks/known_issues/volume-snapshot-rollback`.

**Cost.** None, since nothing was changed.
