# Example Prometheus alerts. docs/monitoring.md says how to scrape, and what to do about each.
# Every node reports the same tidemark_cluster_* figures, so those are taken once for each job.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkUnavailable
        expr: max by (job) (tidemark_cluster_reachable) == 0 or max by (job) (up{job="tidemark"}) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node reaches the meta group, so nothing is served."}

      - alert: TidemarkRangesUnavailable
        expr: max by (job) (tidemark_cluster_unavailable_ranges) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} ranges cannot serve. 'tidemark status' names their tables, and the nodes that they wait for."}

      - alert: TidemarkNodeDown
        expr: max by (job) (tidemark_cluster_nodes{state="down"} - ignoring (state) tidemark_cluster_cordoned_down_nodes) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes are down, and not cordoned."}

      - alert: TidemarkUnderReplicated
        expr: max by (job) (tidemark_cluster_under_replicated_ranges) > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} ranges may not survive another failure."}

      - alert: TidemarkZoneDown
        expr: max by (job, zone) (tidemark_cluster_zone_nodes{state!="down"}) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Every node of the zone {{ $labels.zone }} is down."}

      - alert: TidemarkRepairSlow
        expr: max by (job) (tidemark_cluster_repair_replicas) > 0 unless max by (job) (tidemark_cluster_repair_left_seconds) > 0 < 3600
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} replicas must be rebuilt, and at the present pace that takes over an hour."}

      - alert: TidemarkNodeSlow
        expr: max by (job) (tidemark_cluster_slow_nodes) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes are far slower than the others, and fail /readyz. tidemark nodes names them."}

      - alert: TidemarkReplicasLagging
        expr: max by (job) (tidemark_cluster_lagging_replicas) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} replicas do not catch up. 'tidemark nodes' names their nodes."}

      - alert: TidemarkExportNodeLagging
        expr: tidemark_observer_lag_milliseconds > 30000
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The rows of {{ $labels.instance }} are over 30 s behind."}

      - alert: TidemarkSyncsSlow
        expr: histogram_quantile(0.99, rate(tidemark_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} takes {{ $value | humanizeDuration }} for a sync, at p99."}

      - alert: TidemarkCertificateExpiring
        expr: min by (job) (tidemark_cluster_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "A certificate expires within two weeks. 'tidemark status' names its node."}

      - alert: TidemarkUpgradeUnfinished
        expr: max by (job) (tidemark_cluster_upgraded_nodes) > 0
        for: 7d
        labels: {severity: ticket}
        annotations: {summary: "An upgrade has been neither finished nor undone for a week."}

      - alert: TidemarkSecretChangeUnfinished
        expr: max by (job) (tidemark_cluster_second_secret_nodes) > 0
        for: 2d
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes still accept a second secret."}

      - alert: TidemarkDiskLow
        expr: max by (job) (tidemark_cluster_disk_pressure) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A disk is nearly full. New exports are refused, and writes will be."}

      - alert: TidemarkExportMismatch
        expr: increase(tidemark_export_mismatches_total[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} withheld rows that did not match their totals."}

      - alert: TidemarkReadsSlowedByExports
        expr: max by (job) (tidemark_cluster_read_slowdown_ratio) > 1.5 and max by (job) (tidemark_cluster_active_exports) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Point-read p99 is {{ $value | humanize }} times its baseline."}

      - alert: TidemarkExportWillMissLease
        expr: max by (job) (avg_over_time(tidemark_cluster_late_exports[10m])) > 0.7
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "An export is too slow to finish within its lease. The status page names it."}

      - alert: TidemarkBackupBehind
        expr: >-
          min by (job, backup, location) (tidemark_cluster_backup_age_seconds - 2 * tidemark_cluster_backup_interval_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The continuous backup in {{ $labels.location }} has fallen behind, so the loss of the cluster would cost more than its interval."}

      - alert: TidemarkScheduleOverdue
        expr: min by (job) (tidemark_cluster_overdue_schedules) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "A scheduled snapshot has not been taken, so partners cannot pull it."}

      - alert: TidemarkSnapshotLate
        expr: min by (job) (tidemark_cluster_late_schedules) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A scheduled snapshot was taken late, so partners get it only if they ask for a late one."}

      - alert: TidemarkSourceLagging
        expr: >-
          min by (job, source) (tidemark_cluster_source_lag_seconds) > 60
          unless on (job, source) max by (job, source) (tidemark_cluster_source_state{state="copying"}) == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The follower of {{ $labels.source }} has stopped or is behind, so partners get old rows, and PostgreSQL keeps its log."}

      - alert: TidemarkCopyMissing
        expr: >-
          max by (job, schedule, partner) (tidemark_cluster_partner_copy{state="missing"})
          and on (job, schedule) min by (job, schedule) (tidemark_cluster_schedule_elapsed_ratio) > 0.5
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.partner }} lacks the latest snapshot of {{ $labels.schedule }}, and half of its time has gone."}

      # It has no "for", since the last tenth of a frequent schedule is short.
      - alert: TidemarkCopyUnfinished
        expr: >-
          max by (job, schedule, partner) (tidemark_cluster_partner_copy{state!="delivered"})
          and on (job, schedule) min by (job, schedule) (tidemark_cluster_schedule_elapsed_ratio) > 0.9
        labels: {severity: page}
        annotations: {summary: "{{ $labels.partner }} has no verified copy of the latest snapshot of {{ $labels.schedule }}, and its time is nearly or wholly gone."}

      - alert: TidemarkCopiesUnknown
        expr: max by (job) (tidemark_cluster_copies_known) == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "No node could read the deliveries in time, so a missing copy would raise no alert."}

      - alert: TidemarkRequestsFailing
        expr: sum by (job) (rate(tidemark_http_errors_total{code=~"unavailable|outcome_unknown"}[1m])) > 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanize }} requests a second get 503 or 504."}
