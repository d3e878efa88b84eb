# Example Prometheus rules. Scrape /metrics of every node in a job named `efface`, with a token of the role `metrics`.
# To check a change: promtool test rules alerts.test.yml
groups:
  - name: efface
    rules:
      - alert: EffaceLeak
        expr: increase(efface_probe_leaks_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "The probe read an erased canary on {{ $labels.instance }}."}
      # Every other rule needs a scrape, and falls silent without one.
      - alert: EffaceDown
        expr: absent(efface_cluster_healthy)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No node can be scraped, so erasures may be falling due unseen."}
      - alert: EffaceNodeDown
        expr: up{job="efface"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot be scraped."}
      - alert: EffaceErasureAtRisk
        expr: max(efface_erasures_at_risk) > 0
        labels: {severity: critical}
        annotations: {summary: "An erasure has been open for 6 of its 24 hours."}
      - alert: EffaceNoMajority
        expr: rate(efface_freshness_failures_total[2m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot reach a majority of the control nodes."}
      # The lease is renewed every few seconds. 600 is two thirds of the default bundle_lease_s, so change both together.
      - alert: EffaceBundleLease
        expr: efface_bundle_lease_seconds < 600
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot read the recovery bundle, and stops serving in {{ $value | humanizeDuration }}."}
      - alert: EffaceErasureSlow
        expr: max(efface_oldest_open_erasure_seconds) > 5400
        labels: {severity: warning}
        annotations: {summary: "An erasure is still open after the time in which an absent node is revoked."}
      - alert: EffaceUnhealthy
        expr: min(efface_cluster_healthy) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The cluster is not healthy. `efface status` says why."}
      - alert: EffaceShardLost
        expr: max(efface_shards_lost) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "A shard has no replica in sync up. Its erasures wait until one is back, or it is given up."}
      - alert: EffaceNodeSlow
        expr: max by (node, reason) (efface_node_slow) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is far slower than the other nodes: {{ $labels.reason }}."}
      - alert: EffaceProblem
        expr: efface_problems{name!~"slow_.*"} > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has the problem {{ $labels.name }}. `efface status` says more."}
      - alert: EffaceWarning
        expr: efface_warnings > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has the warning {{ $labels.name }}. `efface status` says more."}
      - alert: EffaceLeftovers
        # A kind's series begins with its first finding, in which `increase` sees no rise.
        expr: >-
          increase(efface_leftovers_found_total[1h]) > 0
          or (efface_leftovers_found_total > 0 unless efface_leftovers_found_total offset 1h)
          or increase(efface_corruption_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found and repaired bytes that should not be there."}
      - alert: EffaceDiskErrors
        expr: increase(efface_disk_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is full or failing."}
      - alert: EffacePartialSearches
        expr: rate(efface_omitted_shards_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Searches on {{ $labels.instance }} are leaving out shards."}
      - alert: EffaceGateLag
        expr: min_over_time(efface_gate_lag_entries[2m]) > 10
        labels: {severity: warning}
        annotations: {summary: "A store process on {{ $labels.instance }} is behind the erasure log."}
      - alert: EffaceBacklog
        expr: sum by (recipe) (efface_recipe_jobs_waiting) and max by (recipe) (efface_recipe_oldest_job_seconds) > 3600
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} jobs of the recipe {{ $labels.recipe }} wait, the oldest for over an hour."}
      - alert: EffaceNoWorker
        expr: sum by (recipe) (efface_recipe_jobs_unserved) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No worker asks for {{ $value }} jobs of the recipe {{ $labels.recipe }}."}
      - alert: EffaceProbeBlind
        expr: increase(efface_probe_living_total[30m]) == 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The probe on {{ $labels.instance }} finds no living canary, so it could miss a leak."}
      - alert: EffaceCertificateExpiring
        expr: efface_tls_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations: {summary: "The TLS certificate of {{ $labels.instance }} expires within 60 days."}
      - alert: EffaceSnapshotOld
        expr: max(efface_snapshot_age_seconds) > 2 * 86400 or increase(efface_snapshots_failed_total[1d]) > 0
        labels: {severity: warning}
        annotations: {summary: "Snapshots are failing or overdue."}
