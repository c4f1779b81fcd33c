# Prometheus rules for one cluster, scraped as the job `flotilla`.
# docs/operating/monitoring.md links each alert to its place in the runbook.
groups:
  - name: flotilla
    rules:
      # Every other rule needs a live member of the cluster to report something. This one also fires if no node is
      # listed for scraping, or if all of them run but none has a replica.
      - alert: FlotillaClusterDown
        expr: absent(flotilla_replicas{job="flotilla"} > 0)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node that holds data answers."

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

      - alert: FlotillaStandbyBehind
        expr: sum(flotilla_standbys_behind{job="flotilla"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards would lose more than their latest writes with the home region."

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

      - alert: FlotillaMemoryAltersEntries
        expr: increase(flotilla_altered_appends_total{job="flotilla"}[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has refused entries that bad memory had altered, there or at their leader."

      - alert: FlotillaPurgeOverdue
        expr: flotilla_purge_overdue_seconds{job="flotilla"} > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: >-
            {{ $labels.instance }} may have held removed data for {{ $value | humanizeDuration }} longer than erase_within.
            `flotilla status` says why.

      - alert: FlotillaWaitsForAbsentNode
        expr: flotilla_awaiting_peer{job="flotilla"} > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $value }} replicas on {{ $labels.instance }}, which has rebooted, wait for node {{ $labels.peer }} to confirm its disk.
            Bring that node back, or see `flotilla vouch`.

      - alert: FlotillaWaitsForEmptiedNode
        expr: flotilla_awaiting_emptied_peer{job="flotilla"} > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $value }} replicas on {{ $labels.instance }}, which has rebooted, cannot be confirmed by node {{ $labels.peer }},
            which was emptied. See `flotilla vouch`.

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

      - alert: FlotillaMaxAgesUnconfirmed
        expr: max(flotilla_max_ages_unconfirmed{job="flotilla"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "The directory was recovered, so no rule expires records and disks grow. Check the rules, and run `flotilla max-age --confirm`."

      - alert: FlotillaBackupStale
        expr: time() - max(flotilla_last_backup_timestamp_seconds{job="flotilla"} > 0) > 26 * 3600
        labels: { severity: critical }
        annotations:
          summary: "No backup has been completed for {{ $value | humanizeDuration }}."

      - alert: FlotillaCertificateExpiring
        expr: (flotilla_certificate_expiry_timestamp_seconds{job="flotilla"} > 0) - time() < 14 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority's, expires in {{ $value | humanizeDuration }}."

      - alert: FlotillaGroupLagging
        expr: max by (group) (flotilla_group_lag_seconds{job="flotilla"}) > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The consumer group {{ $labels.group }} is {{ $value | humanizeDuration }} behind."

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
