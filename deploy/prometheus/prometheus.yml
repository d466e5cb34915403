# Scrapes every server's --http address, as listed in targets.json, which Prometheus reloads by itself:
#   [{"targets": ["10.0.0.1:7500", "10.0.1.1:7510"]}]
# The alerts take one Prometheus job to be one pool, and expect its name to begin with "rangewell".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  - engine_alerts.yml  # These need the engines scraped too, in a job of any name but "rangewell...".

scrape_configs:
  - job_name: rangewell
    # A pool with a secret shows its namespaces only to a token: rangewell token --allow watch '*' -o token
    # authorization: {credentials_file: token}
    file_sd_configs:
      - files: [targets.json]
