# Scrape each chain in its own job, at least every 2 minutes.
groups:
  - name: jonquil
    rules:
      # A node that is cut off reports itself as up and all others as down, and a follower cannot tell whether a
      # precommit only follows the quorum. So only the validators with the highest margin are believed.
      - record: job_validator:jonquil_validator_up:max
        expr: >-
          max by (job, name, public_key) (jonquil_validator_up and on (job, instance)
          jonquil_failures_to_stall == on (job) group_left () max by (job) (jonquil_failures_to_stall))
      # The commits of a node below the highest height may be a replay.
      - alert: ChainStalled
        expr: >-
          max by (job) (jonquil_failures_to_stall) == 0 or min by (job) (jonquil_commit_age_seconds unless on (job, instance)
          jonquil_height < on (job) group_left () max by (job) (jonquil_height)) > 30
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No monitored node sees a quorum, or none commits. jonquil validators list shows who is down.
          runbook: docs/operations.md#stall
      - alert: OneFailureFromStall
        expr: max by (job) (jonquil_failures_to_stall) == 1 and on (job) job_validator:jonquil_validator_up:max == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The next failure of a validator stalls the chain.
          runbook: docs/operations.md#validators-down
      - alert: TwoFailuresFromStall
        expr: max by (job) (jonquil_failures_to_stall) == 2 and on (job) job_validator:jonquil_validator_up:max == 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: Two more failures of validators stall the chain.
          runbook: docs/operations.md#validators-down
      - alert: ValidatorDown
        expr: job_validator:jonquil_validator_up:max == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The validator in the labels neither votes nor is ready to.
          runbook: docs/operations.md#validators-down
      # A job is known by its name or by its series, and by this alert once all its nodes have been down for an hour.
      # The last term covers a crash loop, whose successful scrapes would reset the timer.
      - alert: NodeDown
        expr: >-
          up{job=~"(?i).*jonquil.*"} == 0 or up == 0 and on (job)
          (last_over_time(jonquil_ready[1h]) or last_over_time(ALERTS{alertname="NodeDown", alertstate="firing"}[1h]))
          or changes(jonquil_start_time_seconds[10m]) >= 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node does not answer, or has restarted three times in 10 minutes. The last line of its log names the cause.
          runbook: docs/operations.md#node-down
      - alert: NodeNotReady
        expr: jonquil_ready == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The node is behind, stalled, halted, not voting, disconnected or backfilling. /readyz says which.
          runbook: docs/operations.md#node-not-ready
      - alert: ValidatorNotVoting
        expr: jonquil_height - jonquil_last_vote_height > 100 and jonquil_commit_age_seconds < 30 and on (job, instance) jonquil_node_info{validator!="none"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The validator follows the chain, but signs nothing.
          runbook: docs/operations.md#no-votes
      - alert: LogLinesDropped
        expr: increase(jonquil_dropped_log_lines_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Standard error of the node is blocked, closed or on a full disk.
          runbook: docs/operations.md#logs-and-exit-codes
      - alert: StateNearlyFull
        expr: jonquil_state_entries > 0.8 * jonquil_state_entry_limit
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: New accounts fail from 87.5% of max_state_entries, and new orders and trade keys at 100%.
          runbook: docs/operations.md#full-state
      - alert: BlockTimeFarFromClock
        expr: abs(jonquil_block_time_offset_seconds) > 10 and irate(jonquil_synced_blocks_total[5m]) * 60 < 100
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The block time or this node's clock is wrong. Compare both with an independent time source.
          runbook: docs/operations.md#wrong-time
      - alert: DiskFullWithinAnHour
        expr: predict_linear(jonquil_disk_free_bytes[10m], 3600) < 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Set storage.retained_blocks, or add space.
          runbook: docs/operations.md#full-disk
      - alert: DiskFullWithinAWeek
        expr: jonquil_disk_full_seconds < 7 * 86400
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: At the rate of the last hour, the disk is full within 7 days.
          runbook: docs/operations.md#full-disk
      - alert: MemoryNearLimit
        expr: jonquil_memory_used_bytes > 0.8 * jonquil_memory_limit_bytes
        labels: {severity: warning}
        annotations:
          summary: At the memory limit of its machine, container or process, the node is killed.
          runbook: docs/operations.md#low-memory
      - alert: ArchiveBehind
        expr: jonquil_archive_pending_blocks > 4096 and deriv(jonquil_archive_pending_blocks[10m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Uploads fail or are too slow, so the node deletes no block. Its log names the cause.
          runbook: docs/operations.md#archive-faults
      - alert: ArchiveFailing
        expr: increase(jonquil_archive_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: An archive keeps failing, so the node may delete no block. Its log names the cause.
          runbook: docs/operations.md#archive-faults
      # The second term of this rule and of ConflictingVotes covers an event before the first scrape.
      - alert: ArchiveCopyLost
        expr: increase(jonquil_archive_lost_copies_total[1h]) > 0 or jonquil_archive_lost_copies_total > 0 unless (jonquil_archive_lost_copies_total == last_over_time(jonquil_archive_lost_copies_total[1d] offset 1h) unless jonquil_start_time_seconds != last_over_time(jonquil_start_time_seconds[1d] offset 1h))
        labels: {severity: critical}
        annotations:
          summary: An archived object is missing or damaged. The log names it.
          runbook: docs/operations.md#archive-faults
      - alert: BackfillStuck
        expr: >-
          (jonquil_backfill_missing_blocks > 0 and changes(jonquil_backfill_height[10m]) == 0
          or jonquil_backfill_missing_tiles > 0 and changes(jonquil_backfill_missing_tiles[10m]) == 0)
          unless jonquil_backfill_pending == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node lacks old blocks, receipts or tiles, and waits for a peer or an archive that may have them.
          runbook: docs/operations.md#missing-blocks
      - alert: HistoryLost
        expr: jonquil_backfill_missing_blocks + jonquil_backfill_missing_tiles > 0 and jonquil_backfill_pending == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The node lacks old blocks, receipts or tiles, and neither its archives nor any peer has them.
          runbook: docs/operations.md#missing-blocks
      - alert: DatagramFallback
        # A path that is too slow for the frames returns to datagrams for a moment after each probe.
        expr: max_over_time(jonquil_link_transport{transport="fallback"}[3m]) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: UDP is blocked between this validator and a peer of another region.
          runbook: docs/operations.md#datagram-fallback
      - alert: SlowVoteLog
        expr: histogram_quantile(0.99, rate(jonquil_fsync_seconds_bucket{file="votes"}[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Every vote waits for an fsync, whose p99 exceeds 50 ms.
          runbook: docs/operations.md#slow-disk
      - alert: ConflictingVotes
        expr: increase(jonquil_equivocations_total[10m]) > 0 or jonquil_equivocations_total > 0 unless (jonquil_equivocations_total == last_over_time(jonquil_equivocations_total[1d] offset 10m) unless jonquil_start_time_seconds != last_over_time(jonquil_start_time_seconds[1d] offset 10m))
        labels: {severity: critical}
        annotations:
          summary: A validator has signed conflicting votes. getEvidence names it.
          runbook: docs/operations.md#conflicting-votes
      - alert: UnlinkedSnapshot
        expr: jonquil_unlinked_snapshots_total > 0
        labels: {severity: critical}
        annotations:
          summary: The node restored a snapshot that no peer could link to its earlier tip.
          runbook: docs/operations.md#conflicting-chain
      - alert: RollbackDetected
        expr: jonquil_vote_log_rolled_back > 0 or jonquil_rollbacks_detected_total > 0
        labels: {severity: critical}
        annotations:
          summary: The vote log was lost, copied or old, or the key runs on two nodes.
          runbook: docs/operations.md#detected-rollback
