# Patroni drops commits if it is started on its old state after handing back (open in part)

## Found by

The [trial of handing back](../adoption.md#what-went-wrong).

## How it showed

Patroni demoted the released primary and promoted its old leader, which lacked 59 of 1,810 acknowledged writes.

## Cause

There are two, by Patroni 3.0.2's `ha.py`. A paused Patroni leaves its leader key behind, and obeys it until it expires: that is what the trial met, within 30 s of its adoption. Once the key is gone, a running primary always wins it.
But a store that still has the cluster's identifier also lets a standby win it, if no Patroni runs beside the primary.

## Fix

`release` waits until the key's `ttl`, which Patroni saves in the data directory, has passed since the cut-over. The manual's order of starting then loses nothing on etcd, even with the old state.

For the second none is possible from here. No part of cellmend runs by then, and it never learns where that store is: Patroni has been stopped before `adopt` runs.
Patroni would refuse data with another system identifier, but changing that would part the cluster from its archive and its backups. The steps run `patronictl remove`, after which Patroni refuses to start on a standby first.

## Cost

A cluster that is handed back within that `ttl` of its adoption from Patroni is down for the rest of it.

## Test

`TestPatronisLeaderKeyIsReckonedFromTheAdoption`, and cases/open/patroni-on-old-state with `soon`, which lost its row before the fix. With no argument that case shows the rest, and is expected to fail.
