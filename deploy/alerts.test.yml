rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a quiet node raises nothing
    interval: 1m
    input_series:
      - {series: 'efface_probe_leaks_total{instance="n1"}', values: 0x90}
      - {series: 'efface_probe_living_total{instance="n1"}', values: 0+1x90}
      - {series: 'efface_leftovers_found_total{instance="n1"}', values: 0x90}
      - {series: 'efface_cluster_healthy{instance="n1"}', values: 1x90}
      - {series: 'efface_tls_expiry_timestamp_seconds{instance="n1"}', values: 70000000x90}
      - {series: 'efface_bundle_lease_seconds{instance="n1"}', values: 895x90}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 90m, exp_samples: []}

  - name: every alert can fire
    interval: 1m
    input_series:
      - {series: 'efface_probe_leaks_total{instance="n1"}', values: 0x80 1x10}
      - {series: 'efface_erasures_at_risk{instance="n1"}', values: 1x90}
      - {series: 'efface_freshness_failures_total{instance="n1"}', values: 0+1x90}
      - {series: 'efface_oldest_open_erasure_seconds{instance="n1"}', values: 60+60x90}
      - {series: 'efface_cluster_healthy{instance="n1"}', values: 0x90}
      - {series: 'efface_shards_lost{instance="n1"}', values: 1x90}
      - {series: 'efface_problems{instance="n1",name="disk_full"}', values: 1x90}
      - {series: 'efface_node_slow{instance="n1",node="n2",reason="slow_disk"}', values: 0x89 1}
      - {series: 'efface_node_slow{instance="n3",node="n2",reason="slow_disk"}', values: 0x89 1}
      - {series: 'efface_warnings{instance="n1",name="swap"}', values: 1x90}
      - {series: 'efface_corruption_total{instance="n1"}', values: 0x80 1x10}
      - {series: 'efface_disk_errors_total{instance="n1"}', values: 0x85 1x5}
      - {series: 'efface_omitted_shards_total{instance="n1"}', values: 0+1x90}
      - {series: 'efface_gate_lag_entries{instance="n1"}', values: 11x90}
      - {series: 'efface_recipe_oldest_job_seconds{instance="n1",recipe="embed"}', values: 0+60x90}
      - {series: 'efface_recipe_jobs_waiting{instance="n1",recipe="embed"}', values: 9x90}
      - {series: 'efface_recipe_jobs_unserved{instance="n1",recipe="embed"}', values: 9x90}
      - {series: 'efface_probe_living_total{instance="n1"}', values: 5x90}
      - {series: 'efface_tls_expiry_timestamp_seconds{instance="n1"}', values: 5000000x90}
      - {series: 'efface_snapshot_age_seconds{instance="n1"}', values: 180000x90}
      - {series: 'efface_bundle_lease_seconds{instance="n1"}', values: 900x80 840-60x9}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: [{value: 19}]

  - name: a cluster that is wholly down is not silent
    interval: 1m
    input_series:
      - {series: 'efface_cluster_healthy{instance="n1"}', values: 1x9 stale}
      - {series: 'up{job="efface",instance="n1"}', values: 1x9 0x20}
    promql_expr_test:
      - expr: count(ALERTS{alertname=~"EffaceDown|EffaceNodeDown",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{value: 2}]

  - name: the first leftover of a kind fires for an hour
    interval: 1m
    input_series:
      - {series: 'efface_cluster_healthy{instance="n1"}', values: 1x90}
      - {series: 'efface_leftovers_found_total{instance="n1"}', values: 0x9 stale}
      - {series: 'efface_leftovers_found_total{instance="n1",kind="row"}', values: _x10 1x80}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EffaceLeftovers"})
        eval_time: 15m
        exp_samples: [{value: 1}]
      - {expr: ALERTS, eval_time: 80m, exp_samples: []}
