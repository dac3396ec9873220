# A named predecessor could get an honest upstream suspended

**Found by** a model's reading of the follower, and confirmed by a unit test.

**Symptom.** A client sent a transaction to a follower's second upstream, and its successor to the follower. The follower avoided its first upstream for 30 s.

**Cause.** That upstream had refused a whole batch which the next one accepted.

**Fix.** A batch in which every transaction lacks the predecessor that it names counts against no upstream.

**Test.** `an_upstream_is_not_suspended_for_lack_of_a_named_predecessor`.

**Cost.** A liar that gives only this refusal stays the first choice until a batch has a transaction without a predecessor.
