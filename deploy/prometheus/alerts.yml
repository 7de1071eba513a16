# Check with: promtool test rules alerts_test.yml
groups:
  - name: tally
    rules:
      - alert: TallyNodeDown
        expr: up{job="tally"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: "Start it, or repair its network. tally status shows what the others see."
      # A missed scrape resets the other alerts' "for", and a good one resets TallyNodeDown's. One restart is two changes.
      - alert: TallyNodeFlapping
        expr: avg_over_time(up{job="tally"}[10m]) < 0.9 and changes(up{job="tally"}[10m]) > 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps failing to answer."
          action: "Read its log, since it may be crashing. Otherwise check its network."
      - alert: TallyNoQuorum
        expr: (sum by (cluster) (tally_voter_voting) or 0 * count by (cluster) (up{job="tally"})) < 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Fewer than two voters of {{ $labels.cluster }} vote, so no command is saved."
          action: "Run tally status. It says what each voter waits for."
      - alert: TallyNoSpareVoter
        expr: sum by (cluster) (tally_voter_voting) == 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only two voters of {{ $labels.cluster }} vote. One more failure stops the log."
          action: "Bring the third back, or replace it with tally replace."
      - alert: TallyVoterLinkDown
        expr: tally_voter_link_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear seat {{ $labels.seat }}."
          action: "Check that voter, and the network between the two."
      - alert: TallySlowCommits
        expr: histogram_quantile(0.99, sum by (cluster, instance, le) (rate(tally_commit_seconds_bucket[2m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of commands at {{ $labels.instance }} take over 50 ms."
          action: "Run tally status, which names the largest stage."
      - alert: TallyStale
        expr: tally_staleness_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is more than 10 s behind."
          action: "If the voters are current, check this node's link, disk and clock."
      - alert: TallyNotReady
        expr: tally_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready."
          action: "tally health ADDRESS says why."
      - alert: TallyAlarm
        expr: tally_alarm == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} raised the alarm {{ $labels.code }}."
          action: "tally status says what to do about it."
      - alert: TallyDiskFilling
        expr: predict_linear(tally_disk_free_bytes[30m], 6 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} fills within 6 hours."
          action: "Add space, or turn retention on."
      - alert: TallyCertificateExpiring
        expr: tally_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
          action: "Run tally credentials renew, and copy credential.pem to the node."
      - alert: TallyCAExpiring
        expr: tally_ca_expiry_timestamp_seconds - time() < 90 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The CA that {{ $labels.instance }} trusts expires within 90 days."
          action: "Rotate it with tally credentials rotate-ca."
      - alert: TallyCAFilesDiffer
        expr: count by (cluster) (count by (cluster, digest) (tally_ca_info)) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Nodes of {{ $labels.cluster }} have different CA files, so some may accept a revoked credential."
          action: "Copy the current ca.pem to every node."
