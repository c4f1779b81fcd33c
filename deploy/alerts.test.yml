# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a failover raises no alarm, and a dead node raises one, not one for each neighbour
    interval: 1m
    input_series:
      - &serving { series: 'flotilla_replicas{job="flotilla", instance="a"}', values: 400x3360 }
      - { series: 'up{job="flotilla", instance="a"}', values: 1x30 }
      - { series: 'up{job="flotilla", instance="b"}', values: 1x4 0x25 }
      - { series: 'flotilla_peers{job="flotilla", instance="a"}', values: 2x30 }
      - { series: 'flotilla_peers_up{job="flotilla", instance="a"}', values: 2x4 1x25 }
      - { series: 'flotilla_leaderless{job="flotilla", instance="a"}', values: 0x4 130 0x24 }
      - { series: 'flotilla_elections_total{job="flotilla", instance="a"}', values: 0x4 130x25 }
    promql_expr_test:
      - expr: max by (alertname) (max_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples: [{ labels: '{alertname="FlotillaNodeDown"}', value: 1 }]

  - name: a partition that leaves shards without a leader raises both alarms
    interval: 1m
    input_series:
      - *serving
      - { series: 'up{job="flotilla", instance="a"}', values: 1x10 }
      - { series: 'flotilla_peers{job="flotilla", instance="a"}', values: 2x10 }
      - { series: 'flotilla_peers_up{job="flotilla", instance="a"}', values: 2x4 0x5 }
      - { series: 'flotilla_leaderless{job="flotilla", instance="a"}', values: 0x4 64x5 }
    promql_expr_test:
      - expr: max by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="FlotillaPeersUnreachable"}', value: 1 }
          - { labels: '{alertname="FlotillaShardsLeaderless"}', value: 1 }

  - name: a standby region that stays behind raises an alarm, and one that soon catches up does not
    interval: 1m
    input_series:
      - *serving
      - { series: 'flotilla_standbys_behind{job="flotilla", instance="a"}', values: 0 90 0x3 90x5 }
    promql_expr_test:
      - expr: max by (alertname) (max_over_time(ALERTS{alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: []
      - expr: max by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="FlotillaStandbyBehind"}', value: 1 }]

  - name: a rebooted node that waits for an absent one names it, and the way out
    interval: 1m
    input_series:
      - *serving
      - { series: 'flotilla_awaiting_peer{job="flotilla", instance="a", peer="3"}', values: 64x5 }
    alert_rule_test:
      - alertname: FlotillaWaitsForAbsentNode
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, job: flotilla, instance: a, peer: "3" }
            exp_annotations:
              summary: >-
                64 replicas on a, which has rebooted, wait for node 3 to confirm its disk.
                Bring that node back, or see `flotilla vouch`.

  - name: a rebooted node beside an emptied one names it, and the way out
    interval: 1m
    input_series:
      - *serving
      - { series: 'flotilla_awaiting_emptied_peer{job="flotilla", instance="a", peer="3"}', values: 64x5 }
    alert_rule_test:
      - alertname: FlotillaWaitsForEmptiedNode
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, job: flotilla, instance: a, peer: "3" }
            exp_annotations:
              summary: >-
                64 replicas on a, which has rebooted, cannot be confirmed by node 3,
                which was emptied. See `flotilla vouch`.

  - name: a clock that leaves its neighbours raises an alarm, as does one that goes wrong with them
    interval: 1m
    input_series:
      - *serving
      - { series: 'flotilla_clock_seconds{job="flotilla", instance="right"}', values: 1+60x10 }
      - { series: 'flotilla_clock_skew_seconds{job="flotilla", instance="right"}', values: 0.1x4 90 0.1x4 }
      - { series: 'flotilla_clock_seconds{job="flotilla", instance="alone"}', values: -8+60x10 }
      - { series: 'flotilla_clock_skew_seconds{job="flotilla", instance="alone"}', values: -8+0x10 }
      - { series: 'flotilla_clock_seconds{job="flotilla", instance="together"}', values: 3600+60x10 }
      - { series: 'flotilla_clock_skew_seconds{job="flotilla", instance="together"}', values: 0x10 }
    promql_expr_test:
      - expr: max by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="FlotillaClockWrong", instance="alone"}', value: 1 }
          - { labels: '{alertname="FlotillaClockWrong", instance="together"}', value: 1 }

  - name: rules that await confirmation raise one alarm, until no node has them
    interval: 1m
    input_series:
      - *serving
      - { series: 'flotilla_max_ages_unconfirmed{job="flotilla", instance="a"}', values: 0 1x4 0x4 }
      - { series: 'flotilla_max_ages_unconfirmed{job="flotilla", instance="b"}', values: 0 1x4 0x4 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="FlotillaMaxAgesUnconfirmed"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []

  - name: a backup is stale after 26 hours, unless there has never been one
    interval: 1m
    input_series:
      - *serving
      - { series: 'flotilla_last_backup_timestamp_seconds{job="flotilla", instance="a"}', values: 0x1679 100800x1680 }
      - { series: 'flotilla_last_backup_timestamp_seconds{job="flotilla", instance="behind"}', values: 0x3360 }
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS[53h]))
        eval_time: 53h
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55h
        exp_samples: [{ labels: '{alertname="FlotillaBackupStale"}', value: 1 }]

  - name: one altered entry raises an alarm, and an old one does not
    interval: 1m
    input_series:
      - *serving
      - { series: 'flotilla_altered_appends_total{job="flotilla", instance="now"}', values: 0x4 1x5 }
      - { series: 'flotilla_altered_appends_total{job="flotilla", instance="long-ago"}', values: 3x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="FlotillaMemoryAltersEntries", instance="now"}', value: 1 }]

  - name: a node that holds removed data too long raises an alarm, until it has purged
    interval: 1m
    input_series:
      - *serving
      - { series: 'flotilla_purge_overdue_seconds{job="flotilla", instance="late"}', values: 0+60x4 0x4 }
      - { series: 'flotilla_purge_overdue_seconds{job="flotilla", instance="prompt"}', values: 0x9 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="FlotillaPurgeOverdue", instance="late"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []

  - name: a node that keeps refusing raises an alarm that names the limit
    interval: 30s
    input_series:
      - *serving
      - { series: 'flotilla_refusals_total{job="flotilla", instance="a", limit="storage"}', values: 0+100x20 }
      - { series: 'flotilla_refusals_total{job="flotilla", instance="a", limit="requests"}', values: 0x4 900x15 }
    promql_expr_test:
      - expr: max by (alertname, limit) (max_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="FlotillaOverloaded", limit="storage"}', value: 1 }]

  - name: a total outage is critical, whether the nodes are down, empty or no longer listed
    interval: 1m
    input_series:
      - { series: 'flotilla_replicas{job="flotilla", instance="a"}', values: 400x4 stale _x4 0x4 400x4 }
      - { series: 'flotilla_replicas{job="flotilla", instance="b"}', values: 400 stale }
    alert_rule_test:
      - { eval_time: 4m, alertname: FlotillaClusterDown, exp_alerts: [] }
      - eval_time: 7m
        alertname: FlotillaClusterDown
        exp_alerts: &down
          - { exp_labels: { severity: critical }, exp_annotations: { summary: No node that holds data answers. } }
      - { eval_time: 14m, alertname: FlotillaClusterDown, exp_alerts: *down }
      - { eval_time: 16m, alertname: FlotillaClusterDown, exp_alerts: [] }

  - name: a certificate with under two weeks left is critical, and a node that has none raises nothing
    interval: 1m
    input_series:
      - { series: 'flotilla_certificate_expiry_timestamp_seconds{job="flotilla", instance="soon"}', values: 1123200x1 }
      - { series: 'flotilla_certificate_expiry_timestamp_seconds{job="flotilla", instance="later"}', values: 1296000x1 }
      - { series: 'flotilla_certificate_expiry_timestamp_seconds{job="flotilla", instance="plain"}', values: 0x1 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 0m
        exp_samples: [{ labels: '{alertname="FlotillaCertificateExpiring", instance="soon"}', value: 1 }]

  - name: a group that stays behind raises one alarm, and one that soon catches up raises none
    interval: 1m
    input_series:
      - { series: 'flotilla_group_lag_seconds{job="flotilla", instance="a", group="stuck"}', values: 0+60x9 }
      - { series: 'flotilla_group_lag_seconds{job="flotilla", instance="b", group="stuck"}', values: 0+60x9 }
      - { series: 'flotilla_group_lag_seconds{job="flotilla", instance="a", group="brief"}', values: 1 1 70 1x6 }
    promql_expr_test:
      - expr: count by (group) (max_over_time(ALERTS{alertname="FlotillaGroupLagging", alertstate="firing"}[9m]))
        eval_time: 9m
        exp_samples: [{ labels: '{group="stuck"}', value: 1 }]
