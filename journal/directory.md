# What an agent keeps of the shards that it does not watch

## The problem

For each 1,000 replicas watched, an agent used 38 MB in a fleet of 12,000 packed replicas, and 106 MB in one of 120,000 with ten
times the agents. It held every shard's record and spec, decoded, with every replica of its cell: 2.5 kB a shard, which the
collector doubles. It also held every other agent's last digest.

It can't simply forget the rest. With both stores down it still routes any key, takes over any of a dead peer's shards, and
refills a store that was emptied.

## Options

| Option | Why it lost or won |
| --- | --- |
| Keep only its own share, and read the rest from the cell's store | Not built. With that store down a client would get no route, and an agent could not take over from a peer. |
| Share the rest among the cell's agents, and gather from them | Not built. It alone is flat without limit, but a route would need every agent of the cell, and a takeover would need the dead one. |
| Keep each message encoded | Not built. On paper a shard is still about 1 kB, with its keys and ranks: 36 MB at ten times the size, before doubling. |
| Intern cells, hosts and addresses | Not built. It needs code for each field, and leaves the map and the ranks, about 300 bytes a shard. |
| **Sorted blocks of 64 shards, encoded and compressed with S2** | Neighbours' records differ in little, and a spec repeats its record. It knows nothing of the fields. |

`go test ./internal/store/etcd -run XXX -bench AgentStart -benchtime 1x`, with 3,000 shards watched; one run each, side by side, at a load of about 70:

| Design | Heap at 3,600 shards | at 36,000 | For each further shard | Start at 3,600 | at 36,000 |
| --- | --- | --- | --- | --- | --- |
| all decoded | 10.0 MB | 92.0 MB | 2,530 bytes | 0.09 s | 1.06 s |
| compressed blocks | 6.7 MB | 10.8 MB | 125 bytes | 0.17 s | 1.78 s |

So it still grows with the fleet, a twentieth as fast, and a start pays for that. Whole agents, each watching 3,000 packed replicas, then
used 40.5 MB for each 1,000 in a fleet of 12,000, and 44.7 MB in one of 30,000 (one run each, at a load of about 90, 5 s to 20 s after
they had brought the fleet up). A third of that is goroutines' stacks. One machine goes no further: at 36,000 the drill's own clients ran out of files.

## What followed from it

- A shard comes off the shelf while the agent watches it or a store lacks part of it, and goes back within a second of that.
- A block is never changed, only replaced. So a report takes a snapshot by copying pointers, and unpacks it outside the turn.
- Decoding every record for each new client would have cost more than all of this saved, so routes are put together from the encoded records.
- Digests are compressed by the agent that makes them.

## Stacks

With replica processes an agent has a connection for each, and 13 MB of its 48 were stacks. The goroutine that made the handshake went on to
receive, and kept the stack that the handshake had grown. The server already handed over to a new one; the client now does too.
Stacks went to 9.7 MB, and `cost --size one-machine` from 128 to 119 MB for each 1,000 replicas (one run each, at a load of about 55, with the shelf in the second).
