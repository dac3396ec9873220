# A follower stayed behind its upstream in a stall

**Found** by a model tester of the followers: after a pause, a connected follower never reached the last height.

**Cause.** A full queue of pushes dropped the newest certificate, and nothing repeats it. The feed could skip it too, for a slow reader.

**Fix.** A certificate replaces the last push of a full queue. After skipping pushes, the feed sends its newest certificate.

**Test.** `a_full_queue_keeps_the_newest_certificate` in `crates/follower/src/upstream/pushes.rs`.

**Cost.** The replaced push must be requested again.
