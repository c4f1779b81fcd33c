# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a failover raises no alarm, and a dead node raises one, not one for each neighbour
    interval: 1m
    input_series:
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

  - name: a clock that leaves its neighbours raises an alarm, as does one that goes wrong with them
    interval: 1m
    input_series:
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

  - name: a node that keeps refusing raises an alarm that names the limit
    interval: 30s
    input_series:
      - { series: 'flotilla_refusals_total{job="flotilla", instance="a", limit="storage"}', values: 0+100x20 }
      - { series: 'flotilla_refusals_total{job="flotilla", instance="a", limit="requests"}', values: 0x4 900x15 }
    promql_expr_test:
      - expr: max by (alertname, limit) (max_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="FlotillaOverloaded", limit="storage"}', value: 1 }]
