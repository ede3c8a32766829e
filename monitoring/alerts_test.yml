# promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a replica fault pages before 30 s, unless its clock is stopped
    interval: 5s
    input_series:
      - {series: 'cellmend_oldest_fault_seconds{cell="a", scope="replica", wait="backoff"}', values: 0+5x10}
      - {series: 'cellmend_oldest_fault_seconds{cell="b", scope="replica", wait="held"}', values: 100+5x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25s
        exp_samples:
          - {labels: '{alertname="ReplicaFaultNearing30s"}', value: 1}

  - name: log that fills a disk pages, and a database's other alerts do not
    interval: 5s
    input_series:
      - {series: 'cellmend_open_faults{cell="a", scope="report", fault="log-filling-disk", wait="operator"}', values: 1x10}
      - {series: 'cellmend_open_faults{cell="b", scope="report", fault="database-alert", wait="operator"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 35s
        exp_samples:
          - {labels: '{alertname="LogFillingDisk", cell="a"}', value: 1}

  - name: the global store is down only when it is for every agent
    interval: 5s
    input_series:
      - {series: 'cellmend_store_up{cell="a", store="global"}', values: 0x20}
      - {series: 'cellmend_store_up{cell="b", store="global"}', values: 1x9 0x10}
      - {series: 'cellmend_store_up{cell="b", store="b"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70s
        exp_samples:
          - {labels: '{alertname="GlobalStoreDown"}', value: 1}

  - name: only the cell that most agents have lost is cut off
    interval: 5s
    input_series:
      - {series: 'cellmend_cell_agents_answering{cell="a", peer_cell="a"}', values: 2x20}
      - {series: 'cellmend_cell_agents_answering{cell="b", peer_cell="a"}', values: 2x20}
      - {series: 'cellmend_cell_agents_answering{cell="c", peer_cell="a"}', values: 0x20}
      - {series: 'cellmend_cell_agents_answering{cell="a", peer_cell="c"}', values: 0x20}
      - {series: 'cellmend_cell_agents_answering{cell="b", peer_cell="c"}', values: 0x20}
      - {series: 'cellmend_cell_agents_answering{cell="c", peer_cell="c"}', values: 2x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35s
        exp_samples:
          - {labels: '{alertname="CellCutOff"}', value: 1}

  - name: a cell that is cut off neither raises the page for an outage nor hides another's
    interval: 5s
    input_series:
      - {series: 'cellmend_cell_agents_answering{cell="a", peer_cell="c"}', values: 0x10}
      - {series: 'cellmend_cell_agents_answering{cell="b", peer_cell="c"}', values: 0x10}
      - {series: 'cellmend_cell_agents_answering{cell="c", peer_cell="c"}', values: 2x10}
      - {series: 'cellmend_longest_outage_seconds{cell="c"}', values: 0+5x10}
      - {series: 'cellmend_longest_outage_seconds{cell="a"}', values: 0x5 5+5x4}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ShardHasNoPrimary", alertstate="firing"})
        eval_time: 25s
        exp_samples: []
      - expr: count(ALERTS{alertname="ShardHasNoPrimary", alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{}', value: 1}

  - name: an outage pages when every cell is cut off
    interval: 5s
    input_series:
      - {series: 'cellmend_cell_agents_answering{cell="a", peer_cell="a"}', values: 2x10}
      - {series: 'cellmend_cell_agents_answering{cell="a", peer_cell="b"}', values: 0x10}
      - {series: 'cellmend_cell_agents_answering{cell="a", peer_cell="c"}', values: 0x10}
      - {series: 'cellmend_cell_agents_answering{cell="b", peer_cell="a"}', values: 0x10}
      - {series: 'cellmend_cell_agents_answering{cell="b", peer_cell="b"}', values: 2x10}
      - {series: 'cellmend_cell_agents_answering{cell="b", peer_cell="c"}', values: 0x10}
      - {series: 'cellmend_cell_agents_answering{cell="c", peer_cell="a"}', values: 0x10}
      - {series: 'cellmend_cell_agents_answering{cell="c", peer_cell="b"}', values: 0x10}
      - {series: 'cellmend_cell_agents_answering{cell="c", peer_cell="c"}', values: 2x10}
      - {series: 'cellmend_longest_outage_seconds{cell="c"}', values: 0+5x10}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ShardHasNoPrimary", alertstate="firing"})
        eval_time: 25s
        exp_samples:
          - {labels: '{}', value: 1}

  - name: the other pages
    interval: 5s
    input_series:
      - {series: 'cellmend_longest_outage_seconds{cell="a"}', values: 0+5x10}
      - {series: 'cellmend_store_up{cell="a", store="a"}', values: 0x10}
      - {series: 'cellmend_open_faults{cell="a", wait="budget"}', values: 0 0 3x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20s
        exp_samples:
          - {labels: '{alertname="CellStoreDown"}', value: 1}
          - {labels: '{alertname="RepairBudgetSpent"}', value: 1}
          - {labels: '{alertname="ShardHasNoPrimary"}', value: 1}

  - name: it pages when no agent is left to report
    interval: 5s
    input_series:
      - {series: 'up{job="cellmend", instance="a-agent1"}', values: 0x20}
      - {series: 'up{job="cellmend", instance="b-agent1"}', values: 1x3 0x16}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55s
        exp_samples:
          - {labels: '{alertname="EveryAgentDown"}', value: 1}

  - name: the tickets
    interval: 5s
    input_series:
      - {series: 'cellmend_stuck_faults{cell="a"}', values: 1x40}
      - {series: 'cellmend_oldest_fault_seconds{cell="a", scope="report", wait="operator"}', values: 200+5x40}
      - {series: 'cellmend_hosts_down{cell="a"}', values: 1x40}
      - {series: 'cellmend_machines{cell="a", state="full"}', values: 1x40}
      - {series: 'cellmend_machines{cell="a", state="sick"}', values: 0x20 1x20}
      - {series: 'up{job="cellmend", instance="a-agent1"}', values: 0x40}
      - {series: 'up{job="cellmend", instance="a-agent2"}', values: 1x40}
      - {series: 'cellmend_oldest_hold_seconds{kind="repairs"}', values: 86300+5x40}
      - {series: 'cellmend_webhook_notices_total{outcome="failed"}', values: 0x20 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="AgentDown"}', value: 1}
          - {labels: '{alertname="FaultNeedsOperator"}', value: 1}
          - {labels: '{alertname="HoldForgotten"}', value: 1}
          - {labels: '{alertname="HostDown"}', value: 1}
          - {labels: '{alertname="MachineFull"}', value: 1}
          - {labels: '{alertname="MachineSick"}', value: 1}
          - {labels: '{alertname="RepairStuck"}', value: 1}
          - {labels: '{alertname="WebhooksFailing"}', value: 1}

  - name: gateways die one after the other
    interval: 5s
    input_series:
      - {series: 'up{job="cellmend"}', values: 1x60}
      - {series: 'cellmend_gateway_up{cell="a", gateway="one", engine="postgres"}', values: 0x60}
      - {series: 'cellmend_gateway_up{cell="b", gateway="one", engine="postgres"}', values: 1x14 0x45}
      - {series: 'cellmend_gateway_up{cell="a", gateway="two", engine="postgres"}', values: 1x36 0x23}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="GatewayDown"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m30s
        exp_samples:
          - {labels: '{alertname="EveryGatewayDown"}', value: 1}
          - {labels: '{alertname="GatewayDown"}', value: 1}

  - name: what comes slowly
    interval: 1m
    input_series:
      - {series: 'cellmend_exposed_shards{cell="a"}', values: 3x10}
      - {series: 'cellmend_certificate_seconds_left{cell="a", role="host"}', values: 2592300-60x10}
      - {series: 'cellmend_certificate_seconds_left{cell="a", role="authority"}', values: 300000000x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="CertificateExpiring"}', value: 1}
          - {labels: '{alertname="ShardsExposed"}', value: 1}

  - name: a replica that refuses clients for most of the time pages, whatever the cause, and a short burst does not
    interval: 5s
    input_series:
      - {series: 'cellmend_replica_keeps_clients_waiting{cell="a", shard="s0001", replica="s0001-a1", cause="full"}', values: 1 1 stale _ 1 stale}
      - {series: 'cellmend_replica_keeps_clients_waiting{cell="a", shard="s0001", replica="s0001-a1", cause="late"}', values: _x3 1 stale 1 stale}
      - {series: 'cellmend_replica_keeps_clients_waiting{cell="a", shard="s0002", replica="s0002-a1", cause="late"}', values: _x2 1 1 1 stale}
      - {series: 'cellmend_replicas_keeping_clients_waiting{cell="a"}', values: 1 1 1 2 2 1 0x20}
    promql_expr_test:
      - expr: count by (alertname, replica) (ALERTS{alertstate="firing"})
        eval_time: 25s
        exp_samples:
          - {labels: '{alertname="ClientsKeptWaiting", replica="s0001-a1"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []

  - name: it pages also in a fleet that does not scrape the shards' own series
    interval: 5s
    input_series:
      - {series: 'cellmend_replicas_keeping_clients_waiting{cell="a"}', values: 0x10 2x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80s
        exp_samples:
          - {labels: '{alertname="ClientsKeptWaiting"}', value: 1}

  - name: backups name their shard, and a failover does not restart the wait
    interval: 1m
    input_series:
      - {series: 'cellmend_backup_failing{cell="a", shard="s0001"}', values: 1x70}
      - {series: 'cellmend_backup_overdue{cell="a", shard="s0002"}', values: 1x30 stale}
      - {series: 'cellmend_backup_overdue{cell="b", shard="s0002"}', values: _x32 1x38}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="BackupFailing", shard="s0001"}', value: 1}
          - {labels: '{alertname="BackupOverdue", shard="s0002"}', value: 1}

  - name: with the shards' own series, each alert names its shard and cause, once
    interval: 5s
    input_series:
      - {series: 'cellmend_longest_outage_seconds{cell="a"}', values: 0+5x30}
      - {series: 'cellmend_shard_outage_seconds{cell="a", shard="s0007", fault="primary-dead", cause="it does not answer"}', values: 0+5x30}
      - {series: 'cellmend_shard_outage_seconds{cell="b", shard="s0007", cause="it has no write quorum"}', values: 0+4x30}
      - {series: 'cellmend_oldest_fault_seconds{cell="a", scope="report", wait="operator"}', values: 300+5x30}
      - series: 'cellmend_shard_fault_seconds{cell="a", shard="s0002", replica="s0002-a1", fault="database-alert", wait="operator", cause="no archive"}'
        values: 300+5x30
    alert_rule_test:
      - alertname: ShardHasNoPrimary
        eval_time: 20s
        exp_alerts:
          - exp_labels: {severity: page, shard: s0007, fault: primary-dead, cause: it does not answer}
            exp_annotations:
              summary: s0007 has taken no writes for 20s, since it does not answer (primary-dead).
              runbook: docs/runbook.md#shardhasnoprimary
      - alertname: FaultNeedsOperator
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: ticket, cell: a, shard: s0002, replica: s0002-a1, fault: database-alert, wait: operator, cause: no archive}
            exp_annotations:
              summary: "s0002-a1 in cell a has had database-alert for 6m 0s (waiting: operator): no archive."
              runbook: docs/runbook.md#faultneedsoperator
