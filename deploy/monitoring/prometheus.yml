# The dashboard and the rules expect the job name "liverelay", and a region label on each target.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: liverelay
    static_configs:
      - labels: {region: eu}
        targets:
          - 10.0.0.1:7812
          - 10.0.0.1:7822
          - 10.0.0.1:7832
          - 10.0.0.2:7812
          - 10.0.0.2:7822
          - 10.0.0.2:7832
          - 10.0.0.3:7812
          - 10.0.0.3:7822
          - 10.0.0.3:7832
          # - 10.0.0.4:7842 # An ingest server.
          # - 10.0.0.5:7852 # An egress server.
