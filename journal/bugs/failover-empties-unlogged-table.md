# Failovers and moves emptied unlogged tables

## Found by

Outside checks by models, over several rounds.

## How it showed

PostgreSQL writes no WAL for an unlogged table's rows, so any change of primary empties it. Version 0.3 checked for such tables before a planned move, and again with the primary suspended. Six faults were left:

| Fault | Seen |
| --- | --- |
| A failover emptied a table that nobody had given up | always |
| [A `SET UNLOGGED` under way at the fence](set-unlogged-during-move.md) lost a table's logged rows | 1 of 10 moves |
| A consent that was withdrawn after the first check was missed | 3 of 3 |
| A closed database took the consent of the database `postgres` | 3 of 3 |
| 350 databases, all given up, refused every move, since each took a login | 9 of 9 |
| Files of a table that never committed, beside any exclusive lock, refused a move | 3 of 3 |

## Cause

A client could make such a table, or change the consent, at any moment. Every check was a race against that, and a failover makes no check.

## Options

- **A better last look.** The second fence would have to drop all that the server wrote after the first, and have it rewound. It does nothing for a failover.
- **Refusing by the statement's text at the port.** That misses functions, dynamic SQL and templates.
- **An event trigger.** It needs an object in each of the user's databases, shows in dumps, and misses `CREATE DATABASE`.
- **Refusing the file.** Every unlogged relation has an init fork, and the server already runs under a filter of its calls. This was chosen.

## Fix

The filter stops each call that creates a relation's file, and fails one for an init fork unless the fleet file or `--set` has `cellmend.expendable: unlogged`. The process that replays WAL is let through.
The port rewords the error. The filter, and the right to read the server's memory, are now conditions for starting a server.

A shard may still have such tables from before. Refusing every init fork would break their `TRUNCATE`, `VACUUM FULL` and `CREATE INDEX`. So a backend gets a permit if it holds a strong lock on an unlogged relation that is committed,
unless its statement plainly makes a new one. A shard with no such relation can therefore get none, which is why one check before a move is enough. The last look and the second fence are gone.

A function can rewrite an old table and make a new one in the same transaction, since the two create their files alike. That loses nothing unannounced. The permit needs a lock on an old table that is committed,
and every other session sees that table until the commit at which it sees the new one. So the shard has the alert, and refuses moves, before, during and after, and no shard that has none can get one.

Files that no catalog has count only while a transaction that could have made them is open: one that is prepared, or that was running at the last permit.

A replica objects to a declaration that ends the consent while it has such a table. A primary that may have one says so, and `apply` tries each change on such a shard first, so the trial refuses the change.
If that shard can't spare a follower the change is stored, and the shard has the alert.

No refusal could be complete, since a client may make a table between the trial and the store. What matters is that no table is emptied by plan, or in silence, once the end of the consent is stored:

- A primary that has taken the change alerts within 2 s and objects to moves at once, and `apply` fails with the table's name.
- One that has yet to take it, as while it is held, used to agree to a move by the old consent. The agent now refuses the move if that primary relies on its declaration and the stored one is newer. `apply` says how many replicas take the change later.
- A primary says that it relies on the consent from the moment of a permit, where it took up to 1 s.

A failover in between empties a table that was made under the consent, as the operator had accepted.

A primary of 0.3 has no filter, so it keeps its last look (repair/lastlook.go): the fence suspends it, it is asked again, and a second fence stops it. These are the requests that an agent of 0.3 sends it.
Without that, a table that was made there between the check and the fence was emptied, in the very roll that upgrades it.

## Cost

Each creation of a relation's file, also in replay, waits for the guard to read a title and a path. That was not timed. Without consent, each new file of an old unlogged table takes two logins.

The refusal added 625 lines and removed 254, with tests. The term change, which was reordered in the same commit that took out the last look, gained 372 and lost 418.

## Test

`TestNoUnloggedRelationCanBeMadeWithoutConsent` failed with every permit granted. Also `TestUnloggedTablesFromBeforeKeepWorkingAndKeepThePrimaryInPlace`, `TestAStandbyObjectsToTheEndOfAConsentThatATableNeeds`,
`TestAnUnloggedTableThatIsNotCommittedYetIsALoss`, `TestTheFilesOfAnUnloggedTableThatNeverCommittedAreNoLoss` and `TestNoPlannedMoveLosesASettingOrAnUnloggedTableThatIsNotGivenUp`.
`TestAPrimaryOfVersion03ThatMakesAnUnloggedTableJustBeforeItsFenceLeadsOn` and `TestAPrimaryIsNotMovedOnAConsentThatAnApplyMayHaveEnded` failed before their fixes.
`TestAnUnloggedTableThatTakesAnOldOnesPlaceIsNeverUnannounced` checks the argument on functions.
