# Shards that two dead cells had stopped were called unknown

## Found by

An outside check, by a model.

## How it showed

With two of four cells killed, seven shards took no writes. `status` called one down and six unknown.

## Cause

An agent without the global store took itself for cut off, though the other agents' ports were closed. And a follower's word that its primary refused connections counted only if enough followers said so for a failover.

## Fix

An agent with a closed port is stopped, and can begin no term. One follower's refused connection makes a shard down, if nothing vouches for its primary.

## Cost

A firewall that rejects connections looks like death, so [closed ports count only while half of the cells answer](rejecting-firewall-has-serving-shards-called-down.md). Machines that fall silent still leave their shards unknown, since that can't be told from a cut.

## Test

`TestShardsThatTwoDeadCellsStopAreDownAndNotUnknown` in internal/console.
