# Restarting a crashed server in its term

## The problem

One killed backend ends a PostgreSQL server, since `restart_after_crash` is fixed off: a server that came back by itself would show commits that had no write quorum.
The only remedy was a failover, which needs the global store. While that was down, a shard with a whole guard and a whole log took no writes. MySQL was the same.

## The options

| Option | Outcome |
| --- | --- |
| Let the server restart itself | It shows waiting commits at once, and lacks the gated ones that only the log has. |
| A new term from the cell's lock | That breaks P4, and two cells could choose the same number. |
| Start it as a standby, and promote it in the same term | Chosen for MySQL, whose log already allows a second marker in a term. A PostgreSQL promotion opens a timeline, whose number follows from the term and so is taken. |
| A plain crash recovery, from a `pg_wal` that has been made equal to the log | Chosen for PostgreSQL. [The protocol](../docs/protocol.md#a-crashed-server) has the argument. |

## Which goes first

`cases/fixed/crashed-server-waits-for-the-global-store` gave these pauses in writes, with a tiny database on a tmpfs and three shared cores. Each is one run of three crashes.

| | PostgreSQL 15 | MySQL 8.4 |
| --- | --- | --- |
| A failover, with the store up | 0.25, 0.31 and 0.21 s | 0.28, 0.16 and 0.15 s |
| A restart, with the store down | 1.20, 1.31 and 1.27 s | 2.39, 2.29 and 5.01 s |

Half a second of each restart is the wait that lets a failover go first. Even without that, the least recovery is the slower, and a real one replays all that followed the last checkpoint.
Both end every session. So a failover is still the first remedy, and may overtake a recovery at any step. A crash with the store up thus still costs a term.

## What went wrong on the way

- The check of the files asked the stopped server to flush its WAL, if a table had just been shortened or dropped. No restart then succeeded. `cases/slow/postgres-crashes` found that.
- Restarts that succeeded were backed off too, so the tenth crash in a row cost up to 9 s. Only those that fail are now.
- A failover could act on a look from before the restart, and move a primary that served again. Seed 2000000000175 found that. An agent now looks again if its look was slow.
- The guard took the engine's word that the log was whole. In 3 of 1,500 seeds, such as 2000000001294, the stand-in's log dropped an entry that a full disk had refused, and that a follower had.
  The restart then gave its position to another, and replicas differed. The guard now checks, and so does PostgreSQL's engine, which offers a gated commit before it has written it. Such a shard waits for a failover.
  The simulation then asked its followers to follow, in seed 2000000001984. That was the oracle's error, since P1's clock stops while the primary is down.
- The server queues a segment for the archive only once that has a write quorum, so a crash can lose the request. The restart queues such segments itself.

## The mutants

`restart-tail` lets the restart drop the entries that had no write quorum, and replicas then differ. `restart-shortened` takes the guard's check out. `restart-guard` lets a guard that has restarted go on in its term, which is then opened twice.
The simulation has no real server, so only the engines' tests check that one is made equal to its log.
