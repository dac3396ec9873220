global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: jonquil
    static_configs:
      # The monitoring.listen_address of each node.
      - targets: ["127.0.0.1:26660"]
