# List each agent's http address under its cell. The alerts use the cell label.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: cellmend
    scrape_interval: 5s
    scheme: https
    tls_config:
      ca_file: /etc/cellmend/certs/ca.crt
    authorization:
      credentials_file: /etc/cellmend/viewer-token
    static_configs:
      - {labels: {cell: a}, targets: ["a-agent1.example:7402", "a-agent2.example:7402"]}
      - {labels: {cell: b}, targets: ["b-agent1.example:7402", "b-agent2.example:7402"]}
