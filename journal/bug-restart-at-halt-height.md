# A validator that restarted at its halt height served nothing

**Found by:** A model tester, by reading the code.

**Symptom:** Once the others had resumed, such a validator stayed `recovering`, and answered no read.

**Cause:** It waited for the height that its handshake revealed, which it may not commit.

**Fix:** It waits only up to its halt height.

**Test:** `node_recovers_at_its_halt_height_although_the_others_have_passed_it` in `crates/engine/tests/catch_up.rs`.

**Cost:** None.
