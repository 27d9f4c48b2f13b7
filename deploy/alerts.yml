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
        expr: max by (job) (tidemark_cluster_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes are down."}

      - alert: TidemarkUnderReplicated
        expr: max by (job) (tidemark_cluster_under_replicated_ranges) > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} ranges may not survive another failure."}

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

      - alert: TidemarkScheduleOverdue
        expr: min by (job) (tidemark_cluster_overdue_schedules) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "A scheduled snapshot has not been taken, so partners cannot pull it."}

      - alert: TidemarkRequestsFailing
        expr: sum by (job) (rate(tidemark_http_errors_total{code=~"unavailable|outcome_unknown"}[1m])) > 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanize }} requests a second get 503 or 504."}
