# Behind a rejecting firewall, a cell called serving shards down

## Found by

A tester, a model, before the change that caused it was released.

## How it showed

One of four cells was cut off by a rule that rejects packets, with an ICMP error or with a reset. Every shard took writes on the other side.
The cell's agent called its three shards down, where `8501e6a8` calls them unknown.

## Cause

[An earlier fix](dead-cells-leave-shards-unknown.md) took each agent with a closed port for stopped.

## Fix

An agent without the global store does that only while it reaches at least half of the cells.

## Cost

If the processes of most cells are dead, their shards are unknown, as in `8501e6a8`. A side that has half of the cells and lacks the global store
still can't tell such a firewall from two dead cells, and calls its shards down.

## Test

`TestACellThatFindsEveryOtherAgentsPortClosedCallsNoShardDown` in internal/console.
