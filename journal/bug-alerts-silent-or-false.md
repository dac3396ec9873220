# Alerts stayed silent on their condition, or fired on a healthy chain

**Found by:** Two model testers, of the operator's tools and of public bug reports, with Prometheus against real nodes. Four further rows came from reading the other rules, and the last from the new test.

| Symptom | Cause | Fix |
|---|---|---|
| `OneFailureFromStall` and `ValidatorDown` were silent while a validator was cut off, but scraped | It exports itself as up, and the rules took the maximum over the job | Only the validators with the highest margin are believed |
| `NodeDown` was silent unless the job was named `jonquil` | A literal name | Any job with a series of a node in the last hour, with this alert, or with `jonquil` in its name |
| `ChainStalled` fired on a healthy chain at a scrape interval of 30 s | `changes` of one sample is 0 | The node exports `jonquil_commit_age_seconds` |
| `BlockTimeFarFromClock` and `ValidatorNotVoting` were silent at long scrape intervals | A range and an offset of one minute | `irate` over five minutes; the commit age |
| `ValidatorNotVoting` fired for a follower that shares its `instance` with a validator of another job | A match without `job` | It matches both |
| `SlowVoteLog` fired from 33 ms | The quantile was interpolated in a bucket from 32 to 64 ms | A bucket ends at 50 ms |
| `ConflictingVotes` and `ArchiveCopyLost` missed an event before the first scrape | `increase` needs an earlier sample | A new series above 0 also fires |
| `BackfillStuck` fired for a node that restarted while cut off, and lacked nothing | Until its first scan, `jonquil_backfill_height` is the next height | It requires a missing block |

The rules' test had only made-up series, without the one that a node exports about itself, at one interval and with one job name.

**Rejected:** Comparing `jonquil_block_time_seconds` with the time of the scrape reports a stall for a wrong clock. Letting a cut-off node report itself as down would leave a follower's
view in the maximum, which counts a validator with a wrong clock as up.

**Test:** `each_alert_fires_on_its_condition_and_on_no_healthy_chain` scrapes real nodes while healthy, with one stopped, with one cut off and in a stall. It extends those scrapes
over 36 minutes at five intervals from 5 s to 2 minutes, and changes single values for the other alerts. It fails for a rule without a case. `deploy/alerts.test.yml` has the long outage.

**Cost:** One more gauge and one more bucket. The rules need nodes that export the gauge. A job that never answered and lacks `jonquil` in its name cannot be told from any other job.
