# Released data gave numbers again, and lacked its primary's settings and rules

## Found by

A tester of the operator's tools, a model that had written none of the code. Each of these showed in 3 runs of 3.

- A database was cloned from a template and took five rows. After a plain `release`, or one with `--promote`, its sequence gave a committed value again.
- A transaction was open when the replicas were stopped. `release` committed its own change under that ID, so `pg_xact_status` called the lost transaction committed.
- After `release --promote`, every `ALTER SYSTEM` value of the last primary was gone, with no word.
- A primary had inherited an earlier primary's access rules. The released server admitted a role that the shard had rejected.

## Cause

A replica stops its server as a crash would, and counts on the next promotion to pass over IDs and sequences and to take over the settings. `release` has no such promotion.
Inherited rules are applied only by the guard.

## Fix

`release` starts the data's server where only the guard can reach it, and runs the code that a promotion and a major upgrade use. It refuses while inherited rules are in force.
Single-user mode was the other option. It would have needed a second copy of the pass over sequences, and it hangs behind a prepared transaction's lock.

Data that the guard can't enter must still be able to leave, so a pass that fails is reported and not refused. A database that is closed to connections is not passed over.
A standby that is promoted as it leaves keeps its own `pg_hba.conf`, even where the primary's differed. Those two are [known issues](../../docs/known-issues.md).

## Cost

One more start and clean stop of the server, and 2,048 aborted transaction IDs. A sequence may skip up to 32 values.

## Tests

`TestReleasedDataGivesNoNumberAgainAndHasThePrimarysSettings`, and the case `release-forgets-the-shards-access-rules`.
