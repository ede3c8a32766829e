# A shard that refused every login raised no alert

## Found by

An outside check, by a model.

## How it showed

A primary had no connection left, and refused every login for 50 s. `status` said only that a shard was degraded, `faults` had nothing, and no series changed.

## Cause

The replica reported it, but only `status SHARD` showed that report. The metrics went by faults, and this is none, since no repair would help.

## Fix

The agents count such replicas, and name each with its cause among the shards' own series. The fleet's `status` names them too, and the alert `ClientsKeptWaiting` fires if one does it for most of 30 s. This holds for every engine, and for overload and slow logins as well.

A shard's sessions are still not shown against its limit, so there is no warning before the first refusal.

## Test

`TestAReplicaThatRefusesClientsIsCountedAndNamed` and `TestPromtoolAcceptsTheRules` in internal/console/metrics, and `TestTheFleetsStatusNamesAReplicaThatRefusesClients` in internal/console.
