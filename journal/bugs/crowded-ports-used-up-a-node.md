# Two crowded ports cost their node's other shards a failover

The builder of nodes had listed the limit. A model that had not written the code found what it costs. It is in `1cc90d75`, with nodes turned on.

Each port allowed its sessions half of the process's open files, and its strangers a quarter, as if it were alone.
In a node of six with 1,024 files, 250 clients at one port and 106 at another took them all. The three shards that had no client then failed over.

A host now tells a node how many guards it may get. All ports' sessions have half of the files together, their strangers a quarter and their visitors an eighth.
Half of each part is set aside in equal shares, and the rest goes to whoever comes first. A process with one guard counts nothing new.

| Rejected | Why |
| --- | --- |
| Only equal shares | With 20,000 files and 16 guards, a port would take 312 sessions even beside idle neighbours. It now takes 2,656. |
| One count for the process | One crowd would still keep every neighbour's clients out. |

`cases/fixed/crowded-ports-use-up-a-node` shows it. The crowds now stop at 149, 21 and 21, and no term changes.
