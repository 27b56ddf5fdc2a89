# A Prometheus config for one group. List the http_address of every node of both sites.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: tidemark  # The rules rely on this name.
    static_configs:
      - targets: ["192.0.2.10:7403", "192.0.2.11:7403", "198.51.100.10:7403"]
