# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: four healthy validators
    interval: 15s
    input_series:
      - {series: 'jonquil_failures_to_stall{job="jonquil", instance="a"}', values: 2+0x30}
      - {series: 'jonquil_validator_up{job="jonquil", instance="a", name="delta", public_key="jq1"}', values: 1+0x30}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
  - name: one of seven is down
    interval: 15s
    input_series:
      - {series: 'jonquil_failures_to_stall{job="jonquil", instance="a"}', values: 2+0x30}
      - {series: 'jonquil_validator_up{job="jonquil", instance="a", name="delta", public_key="jq1"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TwoFailuresFromStall", severity="warning"}', value: 1}
          - {labels: '{alertname="ValidatorDown", severity="warning"}', value: 1}
  - name: one of four is down
    interval: 15s
    input_series:
      - {series: 'jonquil_failures_to_stall{job="jonquil", instance="a"}', values: 1+0x30}
      - {series: 'jonquil_validator_up{job="jonquil", instance="a", name="delta", public_key="jq1"}', values: 0+0x30}
      - {series: 'jonquil_failures_to_stall{job="jonquil", instance="b"}', values: 1+0x30}
      - {series: 'jonquil_validator_up{job="jonquil", instance="b", name="delta", public_key="jq1"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="OneFailureFromStall", severity="critical"}', value: 1}
          - {labels: '{alertname="ValidatorDown", severity="warning"}', value: 1}
  - name: only one node is cut off
    interval: 15s
    input_series:
      - {series: 'jonquil_failures_to_stall{job="jonquil", instance="a"}', values: 0+0x30}
      - {series: 'jonquil_validator_up{job="jonquil", instance="a", name="delta", public_key="jq1"}', values: 0+0x30}
      - {series: 'jonquil_failures_to_stall{job="jonquil", instance="b"}', values: 33+0x30}
      - {series: 'jonquil_validator_up{job="jonquil", instance="b", name="delta", public_key="jq1"}', values: 1+0x30}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
  - name: no quorum
    interval: 15s
    input_series:
      - {series: 'jonquil_failures_to_stall{job="jonquil", instance="a"}', values: 0+0x30}
      - {series: 'jonquil_validator_up{job="jonquil", instance="a", name="delta", public_key="jq1"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="ChainStalled", severity="critical"}', value: 1}
          - {labels: '{alertname="ValidatorDown", severity="warning"}', value: 1}
  - name: a reachable quorum commits nothing
    interval: 15s
    input_series:
      - {series: 'jonquil_failures_to_stall{job="jonquil", instance="a"}', values: 2+0x30}
      - {series: 'jonquil_commit_age_seconds{job="jonquil", instance="a"}', values: 0+0x10 15+15x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="ChainStalled", severity="critical"}', value: 1}
  - name: a reachable quorum commits nothing while a node replays old blocks
    interval: 15s
    input_series:
      - {series: 'jonquil_height{job="jonquil", instance="a"}', values: 9000+0x30}
      - {series: 'jonquil_commit_age_seconds{job="jonquil", instance="a"}', values: 0+15x30}
      - {series: 'jonquil_height{job="jonquil", instance="b"}', values: 0+100x30}
      - {series: 'jonquil_commit_age_seconds{job="jonquil", instance="b"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="ChainStalled"}', value: 1}
  - name: a job of any name stays down for hours, and other jobs are ignored
    interval: 1m
    input_series:
      - {series: 'up{job="chain", instance="a"}', values: 1 0+0x200}
      - {series: 'jonquil_ready{job="chain", instance="a"}', values: 1 stale}
      - {series: 'up{job="jonquil-testnet", instance="a"}', values: 0+0x200}
      - {series: 'up{job="database", instance="a"}', values: 1 0+0x200}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="NodeDown", alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{job="chain"}', value: 1}
          - {labels: '{job="jonquil-testnet"}', value: 1}
  - name: an event precedes the first scrape
    interval: 15s
    input_series:
      - {series: 'jonquil_equivocations_total{job="jonquil", instance="a"}', values: 1+0x300}
      - {series: 'jonquil_archive_lost_copies_total{job="jonquil", instance="a"}', values: 1+0x300}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ConflictingVotes"}', value: 1}
          - {labels: '{alertname="ArchiveCopyLost"}', value: 1}
      - {expr: ALERTS, eval_time: 70m, exp_samples: []}
  - name: a failed scrape repeats no alert for an old event
    interval: 15s
    input_series:
      - {series: 'jonquil_equivocations_total{job="jonquil", instance="a"}', values: 0 1+0x599 stale 1+0x400}
      - {series: 'jonquil_archive_lost_copies_total{job="jonquil", instance="a"}', values: 0 1+0x599 stale 1+0x400}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 160m15s, exp_samples: []}
      - {expr: ALERTS, eval_time: 210m15s, exp_samples: []}
  - name: an event fires after 20 minutes without a scrape, also after a restart
    interval: 15s
    input_series:
      - {series: 'jonquil_equivocations_total{job="jonquil", instance="a"}', values: 1+0x79 stale _x80 2+0x40}
      - {series: 'jonquil_equivocations_total{job="jonquil", instance="b"}', values: 1+0x79 stale _x80 1+0x40}
      - {series: 'jonquil_start_time_seconds{job="jonquil", instance="b"}', values: 1+0x79 stale _x80 2+0x40}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ConflictingVotes", alertstate="firing"})
        eval_time: 42m
        exp_samples: [{labels: '{}', value: 2}]
  - name: an archive keeps failing while no block is pending
    interval: 15s
    input_series:
      - {series: 'jonquil_archive_failures_total{job="jonquil", instance="a"}', values: 0+3x80}
      - {series: 'jonquil_archive_failures_total{job="jonquil", instance="b"}', values: 0 5+0x80}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="ArchiveFailing", alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{instance="a"}', value: 1}
  - name: missing history is lost only once the backfill is no longer pending
    interval: 15s
    input_series:
      - {series: 'jonquil_backfill_missing_blocks{job="jonquil", instance="a"}', values: 7+0x90}
      - {series: 'jonquil_backfill_missing_tiles{job="jonquil", instance="a"}', values: 0+0x90}
      - {series: 'jonquil_backfill_pending{job="jonquil", instance="a"}', values: 0+0x90}
      - {series: 'jonquil_backfill_missing_blocks{job="jonquil", instance="b"}', values: 0+0x90}
      - {series: 'jonquil_backfill_missing_tiles{job="jonquil", instance="b"}', values: 1+0x90}
      - {series: 'jonquil_backfill_pending{job="jonquil", instance="b"}', values: 1+0x90}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="HistoryLost", instance="a"}', value: 1}
          - {labels: '{alertname="BackfillStuck", instance="b"}', value: 1}
  - name: one node is in a crash loop, and another restarts twice
    interval: 15s
    input_series:
      - {series: 'up{job="jonquil", instance="a"}', values: 1 0 1 0 1 0 1 0 1 0 1 0 1}
      - {series: 'jonquil_ready{job="jonquil", instance="a"}', values: 0 stale 0 stale 0 stale 0 stale 0 stale 0 stale 0}
      - {series: 'jonquil_start_time_seconds{job="jonquil", instance="a"}', values: 0 stale 30 stale 60 stale 90 stale 120 stale 150 stale 180}
      - {series: 'up{job="jonquil", instance="b"}', values: 1 0 1 0 1+0x8}
      - {series: 'jonquil_start_time_seconds{job="jonquil", instance="b"}', values: 0 stale 30 stale 60+0x8}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="NodeDown", instance="a"}', value: 1}
