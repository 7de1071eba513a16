rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="tally",cluster="x",instance="a"}', values: 1x60}
      - {series: 'tally_voter_voting{cluster="x",instance="a"}', values: 1x60}
      - {series: 'tally_voter_voting{cluster="x",instance="b"}', values: 1x60}
      - {series: 'tally_voter_voting{cluster="x",instance="c"}', values: 1x60}
      - {series: 'tally_voter_link_up{cluster="x",instance="a",seat="b"}', values: 1x60}
      - {series: 'tally_ready{cluster="x",instance="a"}', values: 1x60}
      - {series: 'tally_staleness_seconds{cluster="x",instance="a"}', values: 0.3x60}
      - {series: 'tally_commit_seconds_bucket{cluster="x",instance="a",le="0.025"}', values: 0+1000x60}
      - {series: 'tally_commit_seconds_bucket{cluster="x",instance="a",le="+Inf"}', values: 0+1000x60}
      - {series: 'tally_disk_free_bytes{cluster="x",instance="a"}', values: 1000000-10x60}
      - {series: 'tally_certificate_expiry_timestamp_seconds{cluster="x",instance="a"}', values: 30000000x60}
      - {series: 'tally_ca_expiry_timestamp_seconds{cluster="x",instance="a"}', values: 300000000x60}
      - {series: 'tally_ca_info{cluster="x",instance="a",digest="1"}', values: 1x60}
      - {series: 'tally_ca_info{cluster="x",instance="b",digest="1"}', values: 1x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 45m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="tally",cluster="x",instance="c"}', values: 0x60}
      - {series: 'tally_voter_voting{cluster="x",instance="a"}', values: 1x60}
      - {series: 'tally_voter_voting{cluster="x",instance="b"}', values: 1x60}
      - {series: 'tally_voter_link_up{cluster="x",instance="a",seat="c"}', values: 0x60}
      - {series: 'tally_ready{cluster="x",instance="l"}', values: 0x60}
      - {series: 'tally_alarm{cluster="x",instance="l",code="conflict"}', values: 1x60}
      - {series: 'tally_staleness_seconds{cluster="x",instance="l"}', values: 0+60x60}
      - {series: 'tally_commit_seconds_bucket{cluster="x",instance="a",le="0.05"}', values: 0+900x60}
      - {series: 'tally_commit_seconds_bucket{cluster="x",instance="a",le="0.1"}', values: 0+1000x60}
      - {series: 'tally_commit_seconds_bucket{cluster="x",instance="a",le="+Inf"}', values: 0+1000x60}
      - {series: 'tally_disk_free_bytes{cluster="x",instance="a"}', values: 1000000-5000x60}
      - {series: 'tally_certificate_expiry_timestamp_seconds{cluster="x",instance="a"}', values: 600000x60}
      - {series: 'tally_ca_expiry_timestamp_seconds{cluster="x",instance="a"}', values: 6000000x60}
      - {series: 'tally_ca_info{cluster="x",instance="a",digest="1"}', values: 1x60}
      - {series: 'tally_ca_info{cluster="x",instance="b",digest="2"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TallyNodeDown"}', value: 1}
          - {labels: '{alertname="TallyNoSpareVoter"}', value: 1}
          - {labels: '{alertname="TallyVoterLinkDown"}', value: 1}
          - {labels: '{alertname="TallySlowCommits"}', value: 1}
          - {labels: '{alertname="TallyStale"}', value: 1}
          - {labels: '{alertname="TallyNotReady"}', value: 1}
          - {labels: '{alertname="TallyAlarm"}', value: 1}
          - {labels: '{alertname="TallyDiskFilling"}', value: 1}
          - {labels: '{alertname="TallyCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TallyCAExpiring"}', value: 1}
          - {labels: '{alertname="TallyCAFilesDiffer"}', value: 1}

  - name: a cluster that exports nothing at all has no quorum
    interval: 1m
    input_series:
      - {series: 'up{job="tally",cluster="x",instance="a"}', values: 0x10}
    promql_expr_test:
      - expr: count by (cluster) (ALERTS{alertname="TallyNoQuorum",alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{cluster="x"}', value: 1}

  - name: a node that keeps crashing is named, and one that restarts once is not
    interval: 15s
    input_series:
      - {series: 'up{job="tally",instance="seldom"}', values: 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0}
      - {series: 'up{job="tally",instance="often"}', values: 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0}
      - {series: 'up{job="tally",instance="once"}', values: 1x20 0x8 1x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TallyNodeFlapping",alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{instance="seldom"}', value: 1}
          - {labels: '{instance="often"}', value: 1}
