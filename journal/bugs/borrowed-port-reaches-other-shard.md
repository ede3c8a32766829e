# A connection string made for one shard committed in another

## Found by

An outside check of the known limits, by a model.

## How it showed

A host with too few ports lent one to a shard, was reinstalled, and lent it to another. Ten of ten writes through the first shard's string committed in the second.

## Cause

Only files on the host's disk said who had borrowed a port.

## Fix

A host lends no port. It refuses the replica, and names the range that would do. [Database ports](../database-ports.md#shards-beyond-the-range) has the reasons.

## Cost

Each host needs four ports for each shard.

## Test

`TestAReinstalledHostWithFewerPortsThanShardsRefusesTheRest`.
