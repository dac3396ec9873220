# One account's post-dated batches made another account's payment expire

**Found by** a model tester of the core.

**Symptom.** One account scheduled 24,000 batches through a node. Another account's payment at that node, valid 1 ms later and for 20 s, expired.

**Cause.** The [earlier fix](bug-post-dated-gossip-flood.md) gave turns to origins. Each origin still served its matured transactions by `valid_from` alone.

**Fix.** An origin gives each of its signers a first turn, earliest `valid_from` first, and then serves the signer that has had the least work.

**Tests.** `matured_transactions_of_one_signer_starve_no_other_signer_of_their_origin` fails without the fix. In `checks/reproductions/matured-batches-starve-other-account`, the payment takes 0.4 s.

**Cost.** To find an origin's signers, a selection passes over its matured entries with one hash lookup each, until the block is full. That was not timed.
An index of each signer's earliest entry would avoid the pass, but would cost every post-dated transaction two more tree updates.

**Later.** First turns now [follow earlier blocks](bug-flood-displaces-matured-transactions.md), with such an index.
