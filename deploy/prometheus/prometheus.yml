# Issue the credential with: tally credentials issue prometheus --role monitor
# Put its credential.pem and ca.pem beside this file. Prometheus rereads them when they change.
# List the nodes beside it too, and again whenever they change: tally status --targets >targets.json
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tally
    scheme: https
    tls_config:
      ca_file: ca.pem
      cert_file: credential.pem
      key_file: credential.pem
    file_sd_configs:
      - files: [targets.json]
    relabel_configs:
      # The rules and the dashboard group nodes by this label.
      - {target_label: cluster, replacement: bank}
