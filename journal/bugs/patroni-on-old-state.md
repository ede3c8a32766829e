# Patroni drops commits if it is started on its old state after handing back (open)

## Found by

The [trial of handing back](../adoption.md#what-went-wrong).

## How it showed

Patroni demoted the released primary and promoted its old leader, which lacked 59 of 1,810 acknowledged writes.

## Cause

Patroni's own store still named the leader from before the adoption, and Patroni obeys that.

## Fix

None is possible from here. No part of cellmend runs by then, and it never learns where that store is: Patroni has been stopped before `adopt` runs.
Patroni would refuse data with another system identifier, but changing that would part the cluster from its archive and its backups. The steps run `patronictl remove`.

## Test

None, since CI has no Patroni.
