# False short IDs get an honest proposer skipped

**Found** in simulated runs ([short-runs.md](short-runs.md)). In `honest-proposer-skipped`, 5 of 16 validators run
`false-short-ids`, and one honest validator is skipped in each of three seeds. Without them none is.

**Cause.** By that journal, a block that only some regions repair slowly draws too few complaints, and the delay is charged to the
next proposer.

**Why it stays open.** It needs a new complaint rule. The one attempt also stopped the skipping of most liars. At most `f`
validators are skipped, and safety does not depend on the election.

Gossip that is hidden from one honest proposer was not reproduced, because no behaviour of `jonquil-chaos` does exactly that. The
nearest, `selective-gossip`, got no honest validator of 31 skipped in 30 s at 5 or 400 tx/s.
