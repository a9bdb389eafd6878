# For `promtool test rules`. Each alert is silent on healthy series and fires on failing ones.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="a",job="slotdb"}', values: 1+0x30}
    alert_rule_test: [{alertname: SlotdbNodeDown, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'up{instance="a",job="slotdb"}', values: 0+0x30}
    alert_rule_test:
      - alertname: SlotdbNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: critical}
            exp_annotations: {summary: "a does not answer."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_role{instance="a",job="slotdb",role="leader"}', values: 1+0x30}
    alert_rule_test: [{alertname: SlotdbNoLeader, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_role{instance="a",job="slotdb",role="leader"}', values: 0+0x30}
    alert_rule_test:
      - alertname: SlotdbNoLeader
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: slotdb, severity: critical}
            exp_annotations: {summary: "No node leads, so no transaction can commit."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_epochs_total{instance="a",job="slotdb"}', values: 0 0 0 0 0 0 1+0x24}
    alert_rule_test: [{alertname: SlotdbLeaderChanges, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_epochs_total{instance="a",job="slotdb"}', values: 0+1x30}
    alert_rule_test:
      - alertname: SlotdbLeaderChanges
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: slotdb, severity: warning}
            exp_annotations: {summary: "The leader keeps changing. Check the network between the nodes, and their CPU."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_role{instance="a",job="slotdb",role="detached"}', values: 0+0x30}
    alert_rule_test: [{alertname: SlotdbNodeDetached, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_role{instance="a",job="slotdb",role="detached"}', values: 1+0x30}
    alert_rule_test:
      - alertname: SlotdbNodeDetached
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, role: detached, severity: warning}
            exp_annotations: {summary: "a cannot reach the leader, so its requests go through the bucket."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_write_duration_seconds_bucket{instance="a",job="slotdb",le="0.5"}', values: 0+1000x30}
      - {series: 'slotdb_write_duration_seconds_bucket{instance="a",job="slotdb",le="1"}', values: 0+1000x30}
      - {series: 'slotdb_write_duration_seconds_bucket{instance="a",job="slotdb",le="+Inf"}', values: 0+1000x30}
    alert_rule_test: [{alertname: SlotdbWritesSlow, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_write_duration_seconds_bucket{instance="a",job="slotdb",le="0.5"}', values: 0+900x30}
      - {series: 'slotdb_write_duration_seconds_bucket{instance="a",job="slotdb",le="1"}', values: 0+1000x30}
      - {series: 'slotdb_write_duration_seconds_bucket{instance="a",job="slotdb",le="+Inf"}', values: 0+1000x30}
    alert_rule_test:
      - alertname: SlotdbWritesSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: slotdb, severity: warning}
            exp_annotations: {summary: "Over 1% of the writes take over 500 ms. Run slotdb status."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_store_request_duration_seconds_bucket{instance="a",job="slotdb",operation="put",le="0.15"}', values: 0+1000x30}
      - {series: 'slotdb_store_request_duration_seconds_bucket{instance="a",job="slotdb",operation="put",le="0.5"}', values: 0+1000x30}
      - {series: 'slotdb_store_request_duration_seconds_bucket{instance="a",job="slotdb",operation="put",le="+Inf"}', values: 0+1000x30}
    alert_rule_test: [{alertname: SlotdbStoreSlow, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_store_request_duration_seconds_bucket{instance="a",job="slotdb",operation="put",le="0.15"}', values: 0+100x30}
      - {series: 'slotdb_store_request_duration_seconds_bucket{instance="a",job="slotdb",operation="put",le="0.5"}', values: 0+1000x30}
      - {series: 'slotdb_store_request_duration_seconds_bucket{instance="a",job="slotdb",operation="put",le="+Inf"}', values: 0+1000x30}
    alert_rule_test:
      - alertname: SlotdbStoreSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, operation: put, severity: warning}
            exp_annotations: {summary: "The store answers a slowly."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_store_request_failures_total{instance="a",job="slotdb",operation="put"}', values: 0+10x30}
      - {series: 'slotdb_store_request_duration_seconds_count{instance="a",job="slotdb",operation="put"}', values: 0+1000x30}
    alert_rule_test: [{alertname: SlotdbStoreFailing, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_store_request_failures_total{instance="a",job="slotdb",operation="put"}', values: 0+100x30}
      - {series: 'slotdb_store_request_duration_seconds_count{instance="a",job="slotdb",operation="put"}', values: 0+1000x30}
    alert_rule_test:
      - alertname: SlotdbStoreFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, operation: put, severity: critical}
            exp_annotations: {summary: "Over 5% of the store requests of a fail. Its log has the cause."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_scheduling_delay_seconds_total{instance="a",job="slotdb"}', values: 0+3x30}
    alert_rule_test: [{alertname: SlotdbNodeStarved, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_scheduling_delay_seconds_total{instance="a",job="slotdb"}', values: 0+30x30}
    alert_rule_test:
      - alertname: SlotdbNodeStarved
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: warning}
            exp_annotations: {summary: "a is starved of CPU."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_thread_busy_seconds_total{instance="a",job="slotdb",thread="sequencer"}', values: 0+30x30}
    alert_rule_test: [{alertname: SlotdbThreadSaturated, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_thread_busy_seconds_total{instance="a",job="slotdb",thread="sequencer"}', values: 0+58x30}
    alert_rule_test:
      - alertname: SlotdbThreadSaturated
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, thread: sequencer, severity: warning}
            exp_annotations: {summary: "A thread of a limits the capacity."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_credit_limit_bytes{instance="a",job="slotdb"}', values: 67108864+0x30}
    alert_rule_test: [{alertname: SlotdbWritesWaitForCredit, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_credit_limit_bytes{instance="a",job="slotdb"}', values: 50000+0x30}
    alert_rule_test:
      - alertname: SlotdbWritesWaitForCredit
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: warning}
            exp_annotations: {summary: "The clients of a are slowed down by an overload."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_request_errors_total{instance="a",job="slotdb",cause="pending_bytes"}', values: 0+0x30}
      - {series: 'slotdb_request_errors_total{instance="a",job="slotdb",cause="invalid_input"}', values: 0+600x30}
    alert_rule_test: [{alertname: SlotdbRequestsRefused, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_request_errors_total{instance="a",job="slotdb",cause="pending_bytes"}', values: 0+600x30}
      - {series: 'slotdb_request_errors_total{instance="a",job="slotdb",cause="invalid_input"}', values: 0+600x30}
    alert_rule_test:
      - alertname: SlotdbRequestsRefused
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: critical}
            exp_annotations: {summary: "a has reached a limit and refuses requests."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_cache_misses_total{instance="a",job="slotdb"}', values: 0+600x30}
      - {series: 'slotdb_reads_total{instance="a",job="slotdb"}', values: 0+6000x30}
      - {series: 'slotdb_write_duration_seconds_count{instance="a",job="slotdb"}', values: 0+6000x30}
    alert_rule_test: [{alertname: SlotdbCacheCold, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_cache_misses_total{instance="a",job="slotdb"}', values: 0+6000x30}
      - {series: 'slotdb_reads_total{instance="a",job="slotdb"}', values: 0+6000x30}
      - {series: 'slotdb_write_duration_seconds_count{instance="a",job="slotdb"}', values: 0+6000x30}
    alert_rule_test:
      - alertname: SlotdbCacheCold
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: slotdb, severity: warning}
            exp_annotations: {summary: "Over 10% of the requests wait for reads of the bucket."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_hottest_key_rejection_ratio{instance="a",job="slotdb"}', values: 0.01+0x30}
    alert_rule_test: [{alertname: SlotdbHotKey, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_hottest_key_rejection_ratio{instance="a",job="slotdb"}', values: 0.6+0x30}
    alert_rule_test:
      - alertname: SlotdbHotKey
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: warning}
            exp_annotations: {summary: "One key rejects over 10% of the writes of a. slotdb status names it."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_memory_state_bytes{instance="a",job="slotdb"}', values: 629145600+0x30}
      - {series: 'slotdb_checkpoint_position{instance="a",job="slotdb"}', values: 0+100x30}
    alert_rule_test: [{alertname: SlotdbCheckpointsStalled, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_memory_state_bytes{instance="a",job="slotdb"}', values: 629145600+0x30}
      - {series: 'slotdb_checkpoint_position{instance="a",job="slotdb"}', values: 7+0x30}
    alert_rule_test:
      - alertname: SlotdbCheckpointsStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: critical}
            exp_annotations: {summary: "a gets no checkpoint, and will refuse writes."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_memory_state_bytes{instance="a",job="slotdb"}', values: 1000000+0x30}
      - {series: 'slotdb_segment_unflushed_bytes{instance="a",job="slotdb"}', values: 2147483648+0x30}
      - {series: 'slotdb_checkpoint_position{instance="a",job="slotdb"}', values: 7+0x30}
    alert_rule_test:
      - alertname: SlotdbCheckpointsStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: critical}
            exp_annotations: {summary: "a gets no checkpoint, and will refuse writes."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_conflicts_total{instance="a",job="slotdb"}', values: 4+0x30}
    alert_rule_test: [{alertname: SlotdbDirectInsertConflicts, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_conflicts_total{instance="a",job="slotdb"}', values: 0+1x30}
    alert_rule_test:
      - alertname: SlotdbDirectInsertConflicts
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: slotdb, severity: warning}
            exp_annotations: {summary: "Two direct inserts used one key. Run slotdb conflicts."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_zonal_bucket_reachable{instance="a",job="slotdb"}', values: 1+0x30}
    alert_rule_test: [{alertname: SlotdbZonalBucketUnreachable, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_zonal_bucket_reachable{instance="a",job="slotdb"}', values: 0+0x30}
    alert_rule_test:
      - alertname: SlotdbZonalBucketUnreachable
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: warning}
            exp_annotations: {summary: "a cannot reach a zonal bucket."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_role{instance="a",job="slotdb",role="leader"}', values: 0+0x30}
      - {series: 'slotdb_mirror_serving{instance="a",job="slotdb"}', values: 1+0x30}
    alert_rule_test: [{alertname: SlotdbNoLeader, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_mirror_lag_seconds{instance="a",job="slotdb"}', values: 0.2+0x30}
    alert_rule_test: [{alertname: SlotdbMirrorLagging, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_mirror_lag_seconds{instance="a",job="slotdb"}', values: 0+60x30}
    alert_rule_test:
      - alertname: SlotdbMirrorLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: slotdb, severity: critical}
            exp_annotations: {summary: "The mirror is over 5 s behind, and a loss of the region would lose those writes."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_mirror_failing{instance="a",job="slotdb"}', values: 0+0x30}
    alert_rule_test: [{alertname: SlotdbMirrorFailing, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_mirror_failing{instance="a",job="slotdb"}', values: 1+0x30}
    alert_rule_test:
      - alertname: SlotdbMirrorFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: warning}
            exp_annotations: {summary: "a cannot use the mirror. Run slotdb mirror status."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_mirror_checkpoint_position{instance="a",job="slotdb"}', values: 0+100x30}
      - {series: 'slotdb_mirror_position{instance="a",job="slotdb"}', values: 50+100x30}
    alert_rule_test: [{alertname: SlotdbMirrorWithoutCheckpoints, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_mirror_checkpoint_position{instance="a",job="slotdb"}', values: 0+0x30}
      - {series: 'slotdb_mirror_position{instance="a",job="slotdb"}', values: 50+100x30}
    alert_rule_test:
      - alertname: SlotdbMirrorWithoutCheckpoints
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: warning}
            exp_annotations: {summary: "No node writes the mirror's checkpoints, so a promotion gets slower and no purge finishes."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_certificate_expiry_timestamp_seconds{instance="a",job="slotdb"}', values: 1296000+0x30}
    alert_rule_test: [{alertname: SlotdbCertificateExpiring, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_certificate_expiry_timestamp_seconds{instance="a",job="slotdb"}', values: 1123200+0x30}
    alert_rule_test:
      - alertname: SlotdbCertificateExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: warning}
            exp_annotations: {summary: "The certificate of a expires within 14 days."}
  - interval: 1m
    input_series:
      - {series: 'slotdb_security_directory_invalid{instance="a",job="slotdb"}', values: 0+0x30}
    alert_rule_test: [{alertname: SlotdbSecurityDirectoryInvalid, eval_time: 20m, exp_alerts: []}]
  - interval: 1m
    input_series:
      - {series: 'slotdb_security_directory_invalid{instance="a",job="slotdb"}', values: 1+0x30}
    alert_rule_test:
      - alertname: SlotdbSecurityDirectoryInvalid
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, job: slotdb, severity: critical}
            exp_annotations: {summary: "a cannot load its changed security directory, and keeps the previous tokens."}
