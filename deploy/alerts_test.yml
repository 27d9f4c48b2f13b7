# Tests of the alerts on partners' copies: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a night with a lease of 100 minutes
    interval: 1m
    input_series:
      - {series: 'tidemark_cluster_schedule_elapsed_ratio{job="tidemark", instance="db1", schedule="nightly"}', values: 0+0.01x100}
      - {series: 'tidemark_cluster_partner_copy{job="tidemark", instance="db1", schedule="nightly", partner="absent", state="missing"}', values: 1x100}
      - {series: 'tidemark_cluster_partner_copy{job="tidemark", instance="db2", schedule="nightly", partner="absent", state="missing"}', values: 1x100}
      - {series: 'tidemark_cluster_partner_copy{job="tidemark", instance="db1", schedule="nightly", partner="looping", state="pulling"}', values: 1x100}
      - {series: 'tidemark_cluster_partner_copy{job="tidemark", instance="db1", schedule="nightly", partner="good", state="missing"}', values: 1x9 stale}
      - {series: 'tidemark_cluster_partner_copy{job="tidemark", instance="db1", schedule="nightly", partner="good", state="delivered"}', values: _x10 1x90}
    promql_expr_test:
      - {eval_time: 45m, expr: ALERTS, exp_samples: []}
      - eval_time: 55m
        expr: count by (alertname, partner) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TidemarkCopyMissing", partner="absent"}', value: 1}
      - eval_time: 95m
        expr: count by (alertname, partner) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TidemarkCopyMissing", partner="absent"}', value: 1}
          - {labels: '{alertname="TidemarkCopyUnfinished", partner="absent"}', value: 1}
          - {labels: '{alertname="TidemarkCopyUnfinished", partner="looping"}', value: 1}

  - name: a schedule that fires every 15 minutes
    interval: 1m
    input_series:
      - {series: 'tidemark_cluster_schedule_elapsed_ratio{job="tidemark", instance="db1", schedule="often"}', values: 0+0.0667x14 0+0.0667x14}
      - {series: 'tidemark_cluster_partner_copy{job="tidemark", instance="db1", schedule="often", partner="looping", state="pulling"}', values: 1x29}
    promql_expr_test:
      - eval_time: 14m
        expr: count by (alertname, partner) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TidemarkCopyUnfinished", partner="looping"}', value: 1}
      - {eval_time: 15m, expr: ALERTS, exp_samples: []}
