# pg_cron's jobs never ran

## Found by

An outside check of version 0.3, by a model.

## How it showed

Every run of a job ended with "connection failed", on a shard that was shown as healthy.

## Cause

pg_cron logs in at `localhost` and the server's `port`. The server listens on no address, and its `port` is 5432 on every replica, so a job reached nothing or another server.

## Fix

The seccomp filter stops the connect of pg_cron's launcher to that address, and puts a connection to the replica's own port in its place. The server also inherits `PGPASSFILE`.

| Rejected | Why |
| --- | --- |
| background workers by default | A job that names another node would silently run on this one. |
| `cron.host` set to the server's socket, or to the replica's address | Each job stores that value, which is wrong after a release or a failover. The socket also bypasses the access rules. |
| leading every process's connect there | To a subscription or a foreign server, that address may be another server on the same machine. |

## Cost

About 125 lines were added. Each TCP connect by one of the server's processes waits for the guard once.

## Test

`TestCronReachesItsOwnReplicasPortAtLocalhost`, in which a shell stands in for the launcher, and `TestOnlyLoopbackAtTheServersPortIsItsOwnAddress`. A real job was seen to run on PostgreSQL 15.
