# A consumer that polled a slot missed changes

## Found by

An outside check of PostgreSQL's clients, by a model. Only the fault's name was kept, so it was reproduced from the code.

## How it showed

A consumer called `pg_logical_slot_get_changes` with a timeout of 1 s, while the followers paused six times. It lacked 26 of 3,721 rows, and the shard was healthy. In tests, a poll that a switchover cut off was lost too.

## Cause

The function moves its slot before it answers. The port then held the answer for a write quorum, and the session ended first. The guard also passed the new position on to the followers.

## Fix

The server's log is a socket, which says which backend began to decode, and the port notes each session's last whole answer. A slot's position is published only once the polls before it have been answered.
A primary that leads again takes its own slots back to that position.

A running server can't move a slot back. So one that has swallowed an answer ends the session of every later poll, and reports itself unusable, and the next primary gives the changes again. The same run now lacks none of 2,897 rows.

## Cost

Each swallowed answer costs a failover: six in that run, where there had been none. A cut-off `peek` or `pg_replication_slot_advance` can cost one needlessly, if any slot has moved since it was last published.
Each poll waits for the flushed WAL's quorum. A command that the server runs can't open `/dev/stderr` by name.

## Test

`polls_test.go`. Those of its tests that cut a poll off failed without the fix.

## What was ruled out

Holding the request instead leaves the time in which the function runs. Searching requests for the function's name misses views and wrappers.
Suspecting every session that was busy during a decoding lets one long query stop all positions. A spare copy of each slot would double the decoding.
