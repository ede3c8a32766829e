# Patroni dropped commits if it was started on its old state after handing back

## Found by

The [trial of handing back](../adoption.md#what-went-wrong).

## How it showed

Patroni demoted the released primary and promoted its old leader, which lacked 59 of 1,810 acknowledged writes.

## Cause

There are two, by Patroni 3.0.2's `ha.py`. A paused Patroni leaves its leader key behind, and obeys it until it expires.
And a store that still has the cluster's identifier lets a standby win the key, if no Patroni runs beside the primary.

## Options

| Option | Why not |
| --- | --- |
| Wait for the key to expire, as version 0.3 did | It closes only the first cause, and keeps the cluster down for up to 30 s. |
| Change the system identifier | It would part the cluster from its archive and its backups. |
| Refuse until the state is gone | Kept. It closes both. |

## Fix

`release` refuses data that has `patroni.dynamic.json` until it is given Patroni's configuration, and `patronictl show-config` finds no such cluster.

## What failed

The first check read the heading of `patronictl list`, which says "uninitialized" in the source. Patroni 3.0.2 prints that only for Citus, as the case with a real Patroni showed.

## Lines

The wait went, about 35 lines, and the check is about 50.

## Test

`TestDataFromPatroniLeavesOnlyOncePatroniHasForgottenIt`, and cases/fixed/patroni-on-old-state with Patroni 3.0.2.
