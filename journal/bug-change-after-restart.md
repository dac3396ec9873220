# A change soon after a start stalled the chain

Found by a failure of the set change test, and reproduced by a model tester of the core.

**Symptom.** With `f` validators down, a change within `2W` heights of another one's start stalled the chain for 2 s. Even with none down, nodes refused
submissions for a round trip, and 31 of 2,400 transactions failed.

**Cause.** The node repeats its handshake with the new set. It treated that as a start: it stopped serving, and waited 2 s before it counted itself.

**Fix.** If its earlier handshake ended below the last height of the epoch, no answering peer knew that the change had committed, so it committed while this
process ran. A node with an intact log then keeps serving, and counts itself once every connected member has answered. It still needs a quorum that includes itself,
which is the condition under which a rollback counts as hidden. A node that starts from an old epoch, or knows of a rollback, waits as before.

**Test.** `repeated_handshake_waits_only_for_connected_peers_if_the_change_committed_after_the_first`. `set_changes_under_load_without_a_halt` again allows no
refusal, and no longer waits for any blocks after a start.

**Cost.** After a restored volume snapshot, a witness that connects within those 2 s is no longer awaited, if a quorum had not yet seen the change.
