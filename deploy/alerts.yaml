# Prometheus alert rules for one cluster in the job "slotdb". docs/operations/monitoring.md explains them.
groups:
  - name: slotdb
    rules:
      - alert: SlotdbNodeDown
        expr: up{job="slotdb"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: SlotdbNoLeader
        expr: sum by (job) (slotdb_role{role="leader"} unless on (job, instance) slotdb_mirror_serving == 1) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node leads, so no transaction can commit."
      - alert: SlotdbLeaderChanges
        expr: sum by (job) (increase(slotdb_epochs_total[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "The leader keeps changing. Check the network between the nodes, and their CPU."
      - alert: SlotdbNodeDetached
        expr: slotdb_role{role="detached"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the leader, so its requests go through the bucket."
      - alert: SlotdbWritesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(slotdb_write_duration_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the writes take over 500 ms. Run slotdb status."
      - alert: SlotdbStoreSlow
        expr: histogram_quantile(0.5, rate(slotdb_store_request_duration_seconds_bucket{operation=~".*(put|get)"}[5m])) > 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The store answers {{ $labels.instance }} slowly."
      - alert: SlotdbStoreFailing
        expr: rate(slotdb_store_request_failures_total[5m]) > 0.05 * rate(slotdb_store_request_duration_seconds_count[5m])
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 5% of the store requests of {{ $labels.instance }} fail. Its log has the cause."
      - alert: SlotdbNodeStarved
        expr: rate(slotdb_scheduling_delay_seconds_total[2m]) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is starved of CPU."
      - alert: SlotdbThreadSaturated
        expr: rate(slotdb_thread_busy_seconds_total[2m]) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A thread of {{ $labels.instance }} limits the capacity."
      - alert: SlotdbWritesWaitForCredit
        expr: slotdb_credit_limit_bytes < 1048576
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clients of {{ $labels.instance }} are slowed down by an overload."
      - alert: SlotdbRequestsRefused
        expr: sum by (job, instance) (rate(slotdb_request_errors_total{cause=~"overloaded|pending_.*|state_memory|connection_limit"}[5m])) > 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has reached a limit and refuses requests."
      - alert: SlotdbCacheCold
        expr: sum by (job) (rate(slotdb_cache_misses_total[5m])) > 3 + 0.1 * (sum by (job) (rate(slotdb_reads_total[5m])) + sum by (job) (rate(slotdb_write_duration_seconds_count[5m])))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 10% of the requests wait for reads of the bucket."
      - alert: SlotdbHotKey
        expr: avg_over_time(slotdb_hottest_key_rejection_ratio[2m]) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "One key rejects over 10% of the writes of {{ $labels.instance }}. slotdb status names it."
      - alert: SlotdbCheckpointsStalled
        expr: (slotdb_memory_state_bytes > 536870912 or slotdb_segment_unflushed_bytes > 536870912) and changes(slotdb_checkpoint_position[5m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} gets no checkpoint, and will refuse writes."
      - alert: SlotdbDirectInsertConflicts
        expr: max by (job) (increase(slotdb_conflicts_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Two direct inserts used one key. Run slotdb conflicts."
      - alert: SlotdbZonalBucketUnreachable
        expr: slotdb_zonal_bucket_reachable == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a zonal bucket."
      - alert: SlotdbMirrorLagging
        expr: min by (job) (slotdb_mirror_lag_seconds) > 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The mirror is over 5 s behind, and a loss of the region would lose those writes."
      - alert: SlotdbMirrorFailing
        expr: slotdb_mirror_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the mirror. Run slotdb mirror status."
      - alert: SlotdbMirrorWithoutCheckpoints
        expr: changes(slotdb_mirror_checkpoint_position[10m]) == 0 and slotdb_mirror_position > slotdb_mirror_checkpoint_position
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No node writes the mirror's checkpoints, so a promotion gets slower and no purge finishes."
      - alert: SlotdbCertificateExpiring
        expr: slotdb_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
      - alert: SlotdbSecurityDirectoryInvalid
        expr: slotdb_security_directory_invalid == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot load its changed security directory, and keeps the previous tokens."
