# A hung guard in a busy node was restarted after 48 s

An outside check, by a model that had not written the code, found this with `record/round.py --crowded --only postgres-pool` on three cores. It broke P1, and lost no write. An earlier run had taken 28 s.

A guard that will not end can only be ended with its whole node. The host does that once the node has had 3 s of its own time, and gives up after 8 s.
Own time is what is left after the waits of all the node's threads for a processor. Those waits add up, so a busy neighbour can use most of it on cores that are only 55% busy.
The agent tried again every 20 s, and each kill counted afresh. The third succeeded. The logs do not have the host's errors, so this cause is read from the code and those times.

The host now remembers its first look at that run, and the next kill goes on from there. Each kill still looks for 3 s, so that it spares a node that waits for a disk.
`TestABusyNodesOwnTimeAddsUpOverTheKillsOfOneRun` shows it with made-up counts.

Taking the longest wait of any one thread would have ended the node at the first kill. But work moves between threads, so that could also end a node that is only starved, and it was not tried.
A node whose threads' waits add up to nearly all the time is therefore still spared, which is a [known issue](../../docs/known-issues.md).
