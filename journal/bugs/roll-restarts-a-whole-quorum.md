# `roll` restarted a whole quorum, and overruled an operator

## Found by

Outside checks, by models.

## How it showed

It restarted both followers of a shard at once, stopped three servers for one missing library, ended another operator's drain, and could leave a host drained.

## Cause

Restarts that each counted on the other ran together. The drain came before any trial of a restart, and was ended whoever had given it.

## Fix

No wave of restarts has two replicas of a shard. One follower is restarted before the drain. A roll changes only the version of a drain that it last saw.

## Cost

A roll with `--exec` restarts one replica of each host twice.

## Test

`TestNoWaveOfRestartsHasTwoReplicasOfAShard` in internal/console/upkeep, and the runbook's scripts upkeep/2-roll.txt and disturbed/*.txt.
