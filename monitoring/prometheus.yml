# List each agent's http address under its cell. The alerts use the cell label.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: cellmend
    scrape_interval: 5s
    scheme: https
    tls_config: &tls
      ca_file: /etc/cellmend/certs/ca.crt
    authorization: &viewer
      credentials_file: /etc/cellmend/viewer-token
    static_configs: &agents
      - {labels: {cell: a}, targets: ["a-agent1.example:7402", "a-agent2.example:7402"]}
      - {labels: {cell: b}, targets: ["b-agent1.example:7402", "b-agent2.example:7402"]}
  # These name each shard, replica and host, at under two series for each replica.
  - job_name: cellmend-shards
    metrics_path: /metrics/shards
    scrape_interval: 5s
    scheme: https
    tls_config: *tls
    authorization: *viewer
    static_configs: *agents
