# A Prometheus for one volume. List every node that runs with --metrics. The rules rely on the job names.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: sixfold-server
    static_configs:
      - targets: ["a:9740", "b:9740", "c:9740", "d:9740", "e:9740", "f:9740"]
  - job_name: sixfold-mount
    static_configs:
      - targets: ["render1:9741", "render2:9741"]
