# Issue the credential with: tally credentials issue prometheus --role monitor
# Put its credential.pem and ca.pem beside this file. Prometheus rereads them when they change.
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
    static_configs:
      # The rules and the dashboard group nodes by this label.
      - labels: {cluster: bank}
        targets: ["fra.example:7400", "par.example:7400", "mil.example:7400", "fra-2.example:7400", "par-2.example:7400", "mil-2.example:7400"]
