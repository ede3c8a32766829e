# Holds and modes were lost with the stores

## Found by

Outside checks by models, and the manual, which admitted two of the three ways.

## How it showed

- Every store's disk went back to an image from before a hold, and every agent restarted. The hold was gone, and nothing said so.
- An agent started on a restored store while every other store was down. After 4.5 s it repaired a held follower.
- Every store was emptied. A group in `observe-only` was repaired until the next `apply`.

## Cause

Orders lived only in the stores and in agents' memory, and an agent that heard of none took it that there were none.

## Options

| Option | Result |
| --- | --- |
| Repair nothing until the global store answers | It breaks P1, and does not help where that store has gone back too. |
| Keep the orders on agents' disks | Agents keep nothing on disk, and often share their machines with the stores. |
| Put them in each shard's record | A hold would need a term change in every shard that it covers, and so the global store. |
| Hosts keep a signed copy | Chosen. Hosts have the data, so their disks are the ones that must last anyway. |

## Fix

internal/agent/orders gives each host every hold and its own shards' specs, and reads them back before an agent's first repair of a shard. A copy also names the
latest write that its agent had seen in the global store, so the existing check reopens a store that lacks it.

- A spec that no store has is obeyed, but not written back. Hosts keep no spec of a removed shard, and `apply` must still see that specs are lost, or it would create that shard again.
- The first version waited for all of a shard's hosts. With one cell cut off, that cost a new agent 2 s, and two tests of the simulation failed. Now one host of another cell is enough.
- A host that is silent when an agent starts is asked again once it answers anything. Without that, it could be told to start a held replica before it had been heard.

## Cost

About 640 lines of product code were added, of which 150 are signatures and a file format, and 30 were removed. An idle agent asks each host of its cell once in 30 s.

## Test

internal/lab/sim/keptorders_test.go, and a fault of the generated scenarios that takes every store back while the agents restart.
