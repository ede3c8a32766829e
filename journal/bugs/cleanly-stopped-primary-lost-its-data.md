# A primary that was shut down cleanly had its sound data given up

An outside check, by a model, found this in `590aa022`. With the global store down, it sent a primary's postmaster SIGINT, as `pg_ctl stop` does. The restart in the term marked the data lost, so no write was taken until the store was back. No write was lost.
After SIGTERM the shard stayed down too.

A restart demanded a checkpoint beyond the log's end, as a recovery makes. A server that was shut down makes no recovery. Now its own checkpoint will do, if the control file names that before the start and it is the log's last record.

After SIGTERM a server takes no login, and waits for its sessions to end, which the guard's never do. The guard now sees in `postmaster.pid` that the server is stopping, and makes that a fast shutdown. So clients' sessions are ended, on a standby too.

The check also suspected a second crash just after the checkpoint that ends a recovery. That was forced, and the old code kept the data: the server then recovers again, and makes a new checkpoint.

`TestPrimaryThatIsShutDownGoesOnInItsTermWithItsData` sends both signals. `cases/fixed/cleanly-stopped-primary-loses-its-data` is the first case.
