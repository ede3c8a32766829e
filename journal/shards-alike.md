# Naming shards in monitoring, and keeping them alike

An operator's trial found alerts that named no shard, a dry run that showed one word and passed settings which the real run refused, and new shards that were routed to while empty.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where series with names go | A second path, `/metrics/shards`, with each replica reported by one agent. At 12,000 replicas one agent gave 2,471 lines, 216 kB, in 21 ms. | `/metrics`: fleets rely on its size being fixed. Evidence as a label: it has measurements, so each scrape would make new series. |
| Alerts | Each rule takes the named series, or else the old ones. | Only the named ones: a fleet that kept its scrape configuration would lose its pages unnoticed. |
| The archive command's output | A field that only operators are shown. | The alert's text, which viewers read. The output can quote a secret. |
| What a dry run refuses | It asks a primary, which runs `postgres -C` on the settings. | A list in the planner: it could know no value or library. |
| Who makes roles and databases | The primary, before it takes its first client. | `apply`, over SQL: a new shard would be open before that, and a killed `apply` would leave it empty. |
| What if one is dropped | It stays dropped until the declaration changes. | Making it again at once: an empty database would hide the loss, and a restore's own `CREATE DATABASE` would fail. |
| A role's salt | One for the fleet and the role. | One for each shard: a pooler needs the same verifier everywhere, and each takes 4,096 rounds in every `apply`. |
| How `exec` resumes | A row in each shard, written in the script's transaction. | A file at the operator's: it can't know the outcome of a commit during a failover. |

At 3,600 packed simdb shards on 32 cores, just after the lab had started, `status` took 143 to 182 ms, `faults` 131 to 187, and a dry run that changed 2,700 shards 571 to 852 (goal 500).
Planning and summing up take about 130 ms of that. The cells' stores were read one after another, and are now read at once. That was not timed again.
