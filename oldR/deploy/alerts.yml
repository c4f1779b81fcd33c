# Prometheus rules for one cluster, scraped as the job `flotilla`.
# docs/monitoring.md links each alert to its place in the runbook.
groups:
  - name: flotilla
    rules:
      - alert: FlotillaShardsLeaderless
        expr: max(flotilla_leaderless{job="flotilla"}) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "At least {{ $value }} shards have no leader, and refuse reads and writes."

      - alert: FlotillaNodeDown
        expr: up{job="flotilla"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: FlotillaPeersUnreachable
        expr: flotilla_peers_up{job="flotilla"} < flotilla_peers unless on () up{job="flotilla"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot hear a neighbour, although every node is running."

      - alert: FlotillaUnderReplicated
        expr: sum(flotilla_under_replicated{job="flotilla"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards would not survive another failure."

      - alert: FlotillaDiskFilling
        expr: predict_linear(flotilla_disk_free_bytes{job="flotilla"}[1h], 6 * 3600) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within six hours."

      - alert: FlotillaDiskFull
        expr: flotilla_disk_full{job="flotilla"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is down to its reserve."

      - alert: FlotillaStoragePressure
        expr: avg_over_time(flotilla_storage_pressure{job="flotilla"}[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is too slow or too full for its writes, which are being throttled."

      - alert: FlotillaDiskStalling
        expr: max_over_time(flotilla_disk_stalled{job="flotilla"}[5m]) == 1
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} has stalled, and its leadership has moved away."

      - alert: FlotillaDiskDamaged
        expr: flotilla_disk_damaged{job="flotilla"} == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has damaged data, and cannot be refilled yet. Its /stoppable says why."

      - alert: FlotillaReplicasStopped
        expr: flotilla_stopped_replicas{job="flotilla"} > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} cannot read or decode their state."

      # The second comparison, with Prometheus's own clock, catches all nodes going wrong together.
      - alert: FlotillaClockWrong
        expr: >-
          abs(flotilla_clock_skew_seconds{job="flotilla"}) > 5
          or abs(flotilla_clock_seconds{job="flotilla"} - timestamp(flotilla_clock_seconds{job="flotilla"})) > 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} away from its neighbours' or from Prometheus's."

      - alert: FlotillaReplicasDiffer
        expr: increase(flotilla_scrub_mismatches_total{job="flotilla"}[1d]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A scrub on {{ $labels.instance }} found replicas that differ: bad memory, or a bug."

      - alert: FlotillaRejoinStuck
        expr: flotilla_rejoining{job="flotilla"} > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} cannot vote until both their peers answer."

      - alert: FlotillaNodeRunsTwice
        expr: flotilla_duplicate_peer{job="flotilla"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} keeps out a second copy of a node. Its log says which."

      - alert: FlotillaWritesSlow
        expr: histogram_quantile(0.99, rate(flotilla_write_seconds_bucket{job="flotilla"}[1m])) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The write p99 of {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: FlotillaOverloaded
        expr: rate(flotilla_refusals_total{job="flotilla"}[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests a second at its `{{ $labels.limit }}` limit."

      - alert: FlotillaLeadershipUnstable
        expr: sum(increase(flotilla_elections_total{job="flotilla"}[5m])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Shards keep losing their leaders."
