# A store of one member could panic as it was founded

## Found by

One run of internal/store/member's tests, at idle priority on a crowded machine.

## How it showed

Raft panicked with `error scanning unapplied entries [1, 2): requested index is unavailable due to compaction`.

## Cause

By reading etcd 3.7.4: a new member is made to take a snapshot at once, which also cuts the log's first entry. etcd can do that before it has told raft that the entry is applied.
A lone member's election timer is wound forward, so a delay of one tick, 100 ms, lets raft look for that entry meanwhile.

## Fix

A lone member takes no such snapshot, since it has nobody to send one to. In a larger store the same gap would have to last a whole election timeout.

That gap is left. The snapshot must be asked for before the server starts, since etcd keeps the request in an unguarded flag, and a leader with no snapshot can panic too.

## Test

None: the gap is inside etcd, and was not hit again.
