# A new replica with a retired one's name was refused by its primary

## Found by

An outside check of changes of a fleet's shape, by a model.

## How it showed

"is on d-host1, not d-host2", for 4 to 25 s after an `apply`.

## Cause

A primary remembers a follower's host until it has heard nothing under that name for a while, and the new replica's own probes kept the memory alive.

## Fix

The name of a replica that is no member, and has stopped fetching, may be taken by one on another host (guard/followers.go). A member's host is in the record, and is still required.

## Test

`TestNewReplicaOnAnotherHostFollowsAtOnceUnderARetiredOnesName` in internal/lab/sim.
