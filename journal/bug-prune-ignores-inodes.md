# `recover prune` and the disk forecast ignored inodes

**Found by:** A model tester of the operator's tools, with `checks/reproductions/prune-succeeds-without-free-inodes`.

**Symptom:** On a volume without a free inode, `prune` exited with 0, and every start still failed with `No space left on device`. No alert had preceded that.

**Cause:** Both read only the free bytes.

**Fix:** `prune` needs 64 free inodes, and three for each segment until the next checkpoint. `jonquil_disk_full_seconds` is the earlier of the forecasts for bytes and for inodes, and the log warns of both.

**Tests:** The script has three failed starts without the fix. `forecast_follows_the_inodes_if_they_end_first` covers the forecast.

**Cost:** None. `DiskFullWithinAnHour` still follows only the bytes.
