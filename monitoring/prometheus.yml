# A Prometheus config for one group.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: tidemark  # The rules rely on this name.
    file_sd_configs:
      - files: [tidemark-targets.yml]  # Every node of both sites. `tidemark init --http` writes it.
