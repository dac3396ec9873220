# Honest gossip counted as invalid at an epoch change

**Found by:** A model tester, as a lead: `gossip_invalid_batches` rose among honest validators.

**Cause:** Validators enter an epoch at different times, and a batch of another epoch was counted like a malformed one. Nothing but the counter followed from it.

**Fix:** Such a batch is ignored without being counted.

**Test:** `batch_of_another_epoch_is_ignored_and_not_counted_as_invalid`.
