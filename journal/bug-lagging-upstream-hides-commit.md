# A lagging upstream's refusal could hide a commit

**Found** by a model tester of the RPC fixes, in the code. It was not reproduced on real processes.

**Cause.** A follower reported the first upstream's refusal. A refusal for the fee starts no lookup, so it stood although the next upstream had answered
that the nonce was used.

**Fix.** A refusal for a used nonce or an ended window replaces another final one. The follower then waits for that upstream's height, and looks the
transaction up. It never replaces a refusal for overload, which a lying upstream could otherwise make final.

**Test.** `a_used_nonce_supersedes_the_final_refusal_of_a_lagging_upstream` in `crates/follower/src/forwarding/delivery.rs`.

**Cost.** Such a refusal waits until the follower has reached that upstream's height.
