# Running on Kubernetes

## The problem

Most people who run sharded databases run them on Kubernetes. An operator there usually gives each replica a pod, and fails over by writing to the API.
That would put the API, the scheduler and the kubelet's back-off on the path of every repair, which is what cellmend exists to avoid.

## Where replicas run

A trial on real kubelets came first, with one run of each column.

| Fault | The host is its container's first process | A static pod, in which a loop restarts the host |
| --- | --- | --- |
| The host is killed four times: healthy after | 4.8, 24, 27 and 57 s, with two failovers | under 1.7 s each, with none |
| With the API frozen, a node reboots: healthy after | not until the API returned | 26 s |

A container's end kills every replica in it, and the kubelet waits longer before each restart. So each node has one pod, whose first processes are `tini` and a supervisor.
It runs only from the node's disk, and so serves both as a DaemonSet's pod and as a static one. The stores and the agent are in a second container, since a PostgreSQL server hides only its own host's keys.

The programs are on the node's disk too. An upgrade can then restart the host under its replicas, as a package does.

The witnesses are in an `emptyDir` in memory. The node's `/run` would also keep them through a new pod, but needs root at each boot, and is not a tmpfs everywhere.
With an ordinary `emptyDir`, `TestANodeOnAnOlderDiskDoesNotVote` fails: the reverted replica counts, and the shard fails over to a log that lacks writes.

## Stores and agents on nodes that are replaced

Hosts join with a token, but the other parts have their addresses in `cellmend.yaml`. These options were weighed by argument.

| Option | Why not, or why |
| --- | --- |
| StatefulSets, with names in the cluster's DNS | The names are served from the API's data, and the pods return only through the API. |
| A Service's address for each part | A rebooted node has no rules for it until the API answers, and etcd checks its peers' source addresses. |
| Names in a hosts file that the supervisor keeps | A node that comes back would hold a second, valid copy of a part that had moved. |
| **The nodes' own addresses** | When a Node is deleted, the courier does what an operator would: it moves the part, revokes its key and publishes. |

A cordon moves no data, since most nodes come back, and a large replica takes hours to copy. So a replaced node's shards are one copy short until its replicas have been rebuilt, and the budget holds any other node that they need meanwhile.

## Holding a node

`kubectl drain` passes over a DaemonSet's pods and static pods, so no budget on those holds a node. Each node therefore has an anchor, which it does wait for.
The anchor also mounts that node's Secret, which a DaemonSet's pods could do only by all reading every node's.

| Option | Why not, or why |
| --- | --- |
| A budget of one unavailable pod | It knows nothing of which shards or stores two nodes share. |
| A webhook that refuses evictions | With the courier down it must let all go, or stop every eviction in the namespace. |
| **A budget that allows none, on a label that the courier takes off** | It fails safe. A webhook only tells the courier who wants to go. |

If many nodes are cordoned, draining the first by name would keep out the one that the tool empties first, for ever. So a node that is only cordoned gives way to one that is being evicted.

A Job for `apply` was dropped. It would need the operator's key in a second pod, and the courier's readiness tells `helm --wait` as much.

## Clients of a lost node's gateway

With the API down, a Service goes on naming a lost node's gateway, and a client that meets it waits for its own timeout. These were weighed by argument.

| Option | Why not, or why |
| --- | --- |
| Several gateways' addresses in the connection string | An open connection still hangs, and each new one that tries the lost gateway first spends `connect_timeout`, which is at least 2 s. |
| `trafficDistribution` on the one Service | By zone, a lost gateway still has clients on its zone's other nodes. By node, it needs 1.34 and a gateway on each, and outside clients would then meet gateways that a drain does not stop. |
| **A second Service with `internalTrafficPolicy: Local`, over a DaemonSet** | A client and its gateway are lost together. The first Service stays, as the second address and for outside clients. It costs a gateway on each node. |

The lab's clients use each node's own network, as a pod with `hostNetwork` would. The figure is the longest pause of any one client on the other two nodes.
With the API frozen it was 1.47 s with ordinary pods and 1.54 s with static ones, and with MySQL and the API running 1.70 s. Those were single runs, on three crowded cores.
Two upgrades of the chart gave those clients no error.

## The step that runs as root

It could not be removed. The kubelet makes a `hostPath` folder for root with the mode 0755, and its plugin for that kind of volume applies no `fsGroup`. These were judged from Kubernetes' source and manual:

| Option | Why not |
| --- | --- |
| An `emptyDir` or an ephemeral volume | It is deleted with its pod, so each upgrade of a pod would cost whole copies. |
| A `local` PersistentVolume, which does get `fsGroup` | That only adds the group's right to write, to every file below. PostgreSQL refuses such a data directory, so an existing fleet would not start. A static pod can't name a claim. |
| A folder below `/var/tmp`, by `subPath` | Any user of the node could make it first, and the system deletes old files there. |

## What the lab showed

Each lab had three to six kubelets and three shards, with its data in memory, and shared three cores with a second lab or a compiler. Nine clients each wrote up to 20 times a second.
No acknowledged write was lost. Semicolons part runs.

| What | Result |
| --- | --- |
| `helm install`, until the shards serve | 24; 21 s |
| API and global store frozen: a paused replay is repaired, median of six | 20; 15; 13; 8 ms. Outside Kubernetes 11; 9 ms |
| the same, a killed standby | 75; 57; 94; 69 ms. Outside Kubernetes 49; 39 ms |
| all three hosts are killed, and run again | 0.3 to 3.0 s in 16 tries, with no replica ended |
| API frozen, a node loses power: the longest pause, with a client at each gateway | 1.52; 1.40; 1.43 s |
| that node boots, with static pods: healthy after | 28; 27 s |
| MySQL, a node loses power: the longest pause, through the Service | 1.57; **10.1** s |
| every node is replaced by drains: the longest pause | 0.74; 0.90; 0.77 s, with no error |
| two nodes of a zone of three are replaced | 0.53; 0.94 s, with no error |
| two upgrades of the chart, of ordinary pods and of static ones | 2.32; 0.89 s and 0.70; 0.47 s, with no error |

The runs outside Kubernetes were not in turn with the others, and had no kubelets on their cores, no gateway and no pool. So the difference may be only the crowding.
The pause of 10.1 s equals the clients' timeout, which suggests that all of a shard's clients were at the lost node's gateway. That run was not traced.
A later one with PostgreSQL lost two of five nodes, and had one client for each shard. Twenty seconds after the loss, one client paused for 10.7 s, as four tries to connect timed out in a row. The Service still named a lost gateway, so the 2 s hold only for a client that reaches a live one.

A second check, by a model that had not written the code, lost no acknowledged write either. It tried two drains at once, a killed courier, an uncordon midway, deleting every pod, a rollback, and an uninstall with one disk put back.
It also took a backup, with `nodes.makeFolders: false`. It found that [deleting two Nodes stopped the global store](bugs/courier-strands-a-store.md), and that [a lost Secret shut clients out](bugs/courier-without-its-secret.md).
One kubelet panicked as it resized a pod in place, with no cgroups, so the lab turns that feature off.

The first labs found three faults. The courier restarted a store's member while an emptied node could be switched off, so each now waits for the other. `helm --wait` returned before the nodes had rules for the gateways.
And [a replaced member hung at a revocation](bugs/replaced-member-hangs-at-a-revocation.md), which has nothing to do with Kubernetes.
