# A censor kept the turns of its region's honest validator

**Found by:** A model tester of the peers.

**Symptom:** With four validators in two regions, a censor restarted once, and then proposed half of all blocks for good. The honest validator of its region stayed skipped.

**Cause:** `bug-relay-suspension-skips-honest-proposer.md` began the skip. The censor, as the substitute, then had two of four votes on every complaint count, so neither count ever moved.

**Fix:** From rules version 6, a block in the turn of a skipped validator moves no count.

**Test:** `byzantine_substitute_does_not_keep_an_honest_validator_skipped`. The test helper compares a block's complaints with its proposer's only in the turns that count.

**Cost:** While `f` validators are skipped, counts move a third more slowly.

**Not changed:** A substitute still votes on the route, which affects only latency.
