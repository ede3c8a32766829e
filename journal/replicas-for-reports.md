# Replicas for reports

A 45 s report on a standby was cancelled by a conflict with recovery. Its only cure, a longer `max_standby_streaming_delay`, would have gone to
every failover candidate, since settings were for a whole shard and the gateway used no observer. Nor could a replica be delayed.
The options below were weighed by argument, and only the chosen ones were built.

## Where a replica's kind is kept

| Option | Verdict |
| --- | --- |
| a field of the registration | A waiver or a region's promotion often knows a replica only as a member of some list, with its cell's store down. Each would need another way to learn the kind. |
| a list in the spec | Agents replace an observer under a cell lock, and can't write the spec. |
| the replica's name, as in `s0001-c2_bi` | Chosen. Everything that can name the replica knows its kind, the signed placement covers it, and it can't change. |

Three planners could make a member of an observer: a waiver, a site's promotion, and the move back. Each leaves such names out, and the commit
of a record refuses one as a last check. The replica's log is as good as any, so a waiver still keeps it if it is the longest, and it may feed a far site.

## How the delay is made

`recovery_min_apply_delay` waits only at commit records. The lock of a `DROP TABLE` or `TRUNCATE` comes before its commit, so on a quiet shard
it would bar the table for the whole delay, just when someone needs to read it. The log would also be kept twice, and the supervisor would have to tell
that wait from a stuck replay.

The guard already feeds its server only up to a limit, which is the commit index. A delayed replica notes that index about 256 times in each delay,
and raises the limit to a note once it is old enough. So nothing without a quorum shows, no clock but its own is read, and a cut above the limit needs no rewind.
The limit is stored before it is raised, or a restart would have to assume that all of the log had been replayed. Each note has its term, so one
that a waiver has cut is dropped with no help from the cut.

Data that has just been copied, rewound or restored is the primary's, and may need more log before its server opens. The delay therefore begins once the server has opened and the log has caught up.
A copy from a delayed replica would have the whole delay to replay, so it is tried only after another has failed.

The log that waits shares a disk with other shards' primaries. When it exceeds the free space, the oldest notes come due early, with an alert.

## Who may log in

A standby admits nobody whom the primary refuses, and keeps that promise by waiting until it has replayed every change to a shared catalog.
Under a delay that would shut everyone out for hours after any `CREATE ROLE` or `DROP DATABASE`. To go by the old catalog would let a dropped role in for as long.
So while such a change waits, the replica asks the primary about the one role, and applies the primary's rules as well as its own. It asks for one client at a time.

## How the gateway finds one

No record lists observers, and only their own cell's agents know them. The primary knows who follows it, so the gateway asks that at each such login.
This adds no dependence, since a standby with no primary takes no new client anyway.

## What was tried

`TestReplicasForReports` has a failover, a kill, a replacement, a switchover and changed roles. One more run had a roll, a restore, and a waiver that gave up a row
which the delayed replica had replayed. It kept its old rows through the roll, and showed the new history after each of the other two.

## Taken out

No release has this feature. Commit `ef7a8928` has all of it, with its manual and tests, and builds. A tester, a model, tried it there under faults, and showed these:

- A delayed replica admitted a role with rights that had been withdrawn, such as `BYPASSRLS`. Its comparison with the primary was a list of attributes, and the list was short.
- An agent of `92c9a090` dropped a report's delay and settings for good, while `apply` and `status` reported success.
- A restart could close a delayed replica until it had replayed the very mistake that it was to keep out.

`experiments/reporting` has the tester's scripts, which run against that commit's programs.
