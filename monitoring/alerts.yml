# Alert rules for a fleet whose agents are scraped as the jobs "cellmend" and "cellmend-shards".
# The second names the shard, replica or host, of which an alert gives the 20 oldest. The part after each "or" is for
# a fleet that does not scrape it, and for agents of 0.3.
# Each alert has a section of its own name in docs/runbook.md.
groups:
  - name: cellmend
    interval: 5s
    rules:
      # A cell that is cut off can't see the others' failovers, so it counts only if no other does.
      - record: cellmend:cell_cut_off
        expr: label_replace(quantile by (peer_cell) (0.5, cellmend_cell_agents_answering) == 0, "cell", "$1", "peer_cell", "(.+)")
      - record: cellmend:longest_outage_seconds
        expr: max(cellmend_longest_outage_seconds unless on (cell) cellmend:cell_cut_off) or max(cellmend_longest_outage_seconds)
      - record: cellmend:shard_outage_seconds
        expr: |
          max by (shard, fault, cause) (cellmend_shard_outage_seconds unless on (cell) cellmend:cell_cut_off)
          or on () max by (shard, fault, cause) (cellmend_shard_outage_seconds)

      - alert: ShardHasNoPrimary
        expr: |
          (topk(20, topk by (shard) (1, cellmend:shard_outage_seconds)) > 10 and on () cellmend:longest_outage_seconds > 10)
          or on () cellmend:longest_outage_seconds > 10
        labels: {severity: page}
        annotations:
          summary: >-
            {{ or $labels.shard "A shard" }} has taken no writes for
            {{ $value | humanizeDuration }}{{ with $labels.cause }}, since {{ . }}{{ end }}{{ with $labels.fault }} ({{ . }}){{ end }}.
          runbook: docs/runbook.md#shardhasnoprimary

      # A replica reports this for 3 s after each such client, so it may come and go between scrapes. It counts if it is there for most of
      # the last 30 s. The cause is left out, since one overload shows by turns as several.
      - record: cellmend:keeps_clients_waiting
        expr: |
          max by (shard, replica) (cellmend_replica_keeps_clients_waiting)
          or on () max(cellmend_replicas_keeping_clients_waiting) > 0
      - alert: ClientsKeptWaiting
        expr: topk(20, count_over_time(cellmend:keeps_clients_waiting[30s])) > 3
        labels: {severity: page}
        annotations:
          summary: '{{ or $labels.replica "A replica" }} refuses new clients, or keeps them waiting.'
          runbook: docs/runbook.md#clientskeptwaiting

      # The waits left out are those that stop the clock of the 30 s promise.
      - alert: ReplicaFaultNearing30s
        expr: |
          topk(20, max by (cell, shard, replica, fault) (cellmend_shard_fault_seconds{scope="replica", wait!~"parked|open-term|held|mode|budget|delay"})) > 20
          or on (cell) max by (cell) (cellmend_oldest_fault_seconds{scope="replica", wait!~"parked|open-term|held|mode|budget|delay"}) > 20
        labels: {severity: page}
        annotations:
          summary: >-
            {{ or $labels.replica $labels.shard "A replica" }} in cell {{ $labels.cell }} has had {{ or $labels.fault "a fault" }} for {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#replicafaultnearing30s

      - alert: GlobalStoreDown
        expr: max(cellmend_store_up{store="global"}) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No agent can write to the global store, so no shard can fail over.
          runbook: docs/runbook.md#globalstoredown

      - alert: CellStoreDown
        expr: max by (store) (cellmend_store_up{store!="global"}) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: The store of cell {{ $labels.store }} is down, so its replicas are not being repaired.
          runbook: docs/runbook.md#cellstoredown

      # Every other page rests on what some agent reports.
      - alert: EveryAgentDown
        expr: max(up{job="cellmend"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No agent answers, so nothing is repaired, failed over or reported.
          runbook: docs/runbook.md#everyagentdown

      # A gateway counts as up if any agent finds it so.
      - alert: EveryGatewayDown
        expr: max by (engine) (cellmend_gateway_up) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Every {{ $labels.engine }} gateway is down, so no client gets in through one.
          runbook: docs/runbook.md#everygatewaydown

      - alert: GatewayDown
        expr: max by (gateway) (cellmend_gateway_up) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The gateway {{ $labels.gateway }} is down.
          runbook: docs/runbook.md#gatewaydown

      - alert: CellCutOff
        expr: quantile by (peer_cell) (0.5, cellmend_cell_agents_answering) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Most agents can reach no agent of cell {{ $labels.peer_cell }}.
          runbook: docs/runbook.md#cellcutoff

      - alert: RepairBudgetSpent
        expr: |
          topk(20, max by (cell, shard, replica, fault) (cellmend_shard_fault_seconds{wait="budget"}))
          or on (cell) max by (cell) (cellmend_open_faults{wait="budget"}) > 0
        labels: {severity: page}
        annotations:
          summary: >-
            Cell {{ $labels.cell }} has used up its budget for kills and
            reseeds{{ with $labels.replica }}, so {{ . }} keeps {{ $labels.fault }}{{ end }}.
          runbook: docs/runbook.md#repairbudgetspent

      - alert: LogFillingDisk
        expr: |
          topk(20, max by (cell, shard, replica, cause) (cellmend_shard_fault_seconds{fault="log-filling-disk"}))
          or on (cell) max by (cell) (cellmend_open_faults{fault="log-filling-disk"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: >-
            {{ or $labels.replica $labels.shard "A replica" }} in cell {{ $labels.cell }} keeps log that is filling a disk,
            and writes will stop{{ with $labels.cause }}: {{ . }}{{ end }}.
          runbook: docs/runbook.md#logfillingdisk

      - alert: RepairStuck
        expr: |
          topk(20, max by (cell, shard, replica, fault) (cellmend_shard_fault_seconds{stuck="true"}))
          or on (cell) max by (cell) (cellmend_stuck_faults) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: >-
            {{ or $labels.replica $labels.shard "A replica" }} in cell {{ $labels.cell }} has {{ or $labels.fault "a fault" }} whose remedy keeps failing.
          runbook: docs/runbook.md#repairstuck

      - alert: FaultNeedsOperator
        expr: |
          topk(20, max by (cell, shard, replica, fault, wait, cause) (cellmend_shard_fault_seconds{wait=~"operator|replicas|host|parked|mode"})) > 300
          or on (cell, wait) max by (cell, wait) (cellmend_oldest_fault_seconds{wait=~"operator|replicas|host|parked|mode"}) > 300
        labels: {severity: ticket}
        annotations:
          summary: >-
            {{ or $labels.replica $labels.shard "A replica" }} in cell {{ $labels.cell }} has had {{ or $labels.fault "a fault" }}
            for {{ $value | humanizeDuration }} (waiting: {{ $labels.wait }}){{ with $labels.cause }}: {{ . }}{{ end }}.
          runbook: docs/runbook.md#faultneedsoperator

      - alert: HostDown
        expr: |
          max by (cell, host) (cellmend_host_trouble{state="down"}) or on (cell) max by (cell) (cellmend_hosts_down) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: >-
            The lease of {{ or $labels.host "a host" }} in cell {{ $labels.cell }} has run out.
          runbook: docs/runbook.md#hostdown

      - alert: MachineSick
        expr: |
          max by (cell, host) (cellmend_host_trouble{state="sick"}) or on (cell) max by (cell) (cellmend_machines{state="sick"}) > 0
        labels: {severity: ticket}
        annotations:
          summary: >-
            The machine of {{ or $labels.host "a host" }} in cell {{ $labels.cell }} does far worse than the others.
          runbook: docs/runbook.md#machinesick

      - alert: MachineFull
        expr: |
          max by (cell, host) (cellmend_host_trouble{state="full"}) or on (cell) max by (cell) (cellmend_machines{state="full"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: >-
            The machine of {{ or $labels.host "a host" }} in cell {{ $labels.cell }} has no processors to spare.
          runbook: docs/runbook.md#machinefull

      - alert: AgentDown
        expr: up{job="cellmend"} == 0 or cellmend_ready == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The agent at {{ $labels.instance }} is down or not ready.
          runbook: docs/runbook.md#agentdown

      - alert: HoldForgotten
        expr: |
          (max by (kind, scope) (cellmend_hold_seconds) or on (kind) max by (kind) (cellmend_oldest_hold_seconds)) > 24 * 3600
        labels: {severity: ticket}
        annotations:
          summary: >-
            A hold on {{ $labels.kind }}{{ with $labels.scope }} of {{ . }}{{ end }} has been in force for {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#holdforgotten

      - alert: ShardsExposed
        expr: max(cellmend_exposed_shards) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards can fail over only with every cell's store, since the global store was reopened."
          runbook: docs/runbook.md#shardsexposed

      - alert: BackupFailing
        expr: max by (shard) (cellmend_backup_failing)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The backups of {{ $labels.shard }} fail.
          runbook: docs/runbook.md#backupfailing

      - alert: BackupOverdue
        expr: max by (shard) (max_over_time(cellmend_backup_overdue[2m]))
        for: 1h
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.shard }} has no good backup from its last two periods."
          runbook: docs/runbook.md#backupoverdue

      - alert: CertificateExpiring
        expr: min by (role) (cellmend_certificate_seconds_left) < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A certificate ({{ $labels.role }}) runs out in {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#certificateexpiring

      - alert: WebhooksFailing
        expr: sum(increase(cellmend_webhook_notices_total{outcome!="delivered"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Webhook notices are being lost.
          runbook: docs/runbook.md#webhooksfailing
