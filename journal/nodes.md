# Guards that share a process

## The problem

A guard's cost is that of [waking a cold process](lean-loop.md), and of one runtime, with its monitor and its collector, for each replica. A trial that packed 31 guards into a host's own process took 29% off a write.
That form could not be used: writes stopped with the host, and a guard that hung could not be ended.

## The design

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a host know that a replica runs? | The same lock as before, which the node holds. | Asking the node. A frozen one would not answer, and a new host would need a list of nodes. |
| When has a run ended? | When no goroutine has its profile label, and no descriptor holds a lock on its files. | Trusting each engine's `Close`. The server's log and the audit log each had goroutines that only the end of the process had ended. |
| Who crashed a node? | The label in the runtime's report of the crash. With none, two strikes. | Putting all of its replicas alone at once, which would undo the saving just when the machine is busiest. |
| Which nodes take new replicas? | Those that this run of the host has started, while their program is unchanged. | Any with room. An upgrade or a new environment would then never arrive. |
| Confinement by Landlock | Such a replica runs alone. | Sharing. The guard's sockets admit its descendants, and a neighbour's server is one. |
| Links between pairs of nodes | Not shared, except in a packed lab. | The trial found no gain in it, and followers learn of a death from a closed port. |
| One ring for the disk | Not shared. | An idle ring costs nothing, and a shared one would tie one replica's end to another's stalled write. |
