# An ordinary session read a commit that a failover then lost

## Found by

An outside check of the known limits, by a model. The manual admitted the other ways to the same end.

## How it showed

On a primary that was cut off, one session inserted a row with `synchronous_commit = off`. Another, with the default, read it, and the next primary lacked it.
A background worker or `dblink` under a weak default did the same. So did a commit that was cancelled with its warning hidden, and one that another stream had acknowledged under the guard's name. Those two were also reported to their own clients as done.

## Cause

The guard learned of a commit that was shown early only from a line in the server's log, which none of these write.

## Fix

The guard asks what is shown, and no longer why. It already reads the server's WAL buffers, and now notes each commit record that lacks a write quorum. The server hides a commit for as long as its ID is in
`ProcGlobal->xids`, so the guard reads that array too, and holds every answer for a commit that has left it. An answer with no value is held as well, since `DELETE 0` tells of a commit. A session is exempt while its own backend has the setting at `off` or `local`.

- Holding answers for every commit under way would be simpler, but each read on a busy primary would take as long as a commit.
- Commit records have a flag for `remote_apply`, which could have marked those that wait. Every session would then show that setting, and could not ask for the real one.
- The first version took WAL that it could not read in the buffers for a shown commit. Two tests then hung on a segment switch, with their followers stopped. Such WAL is now brought into the log and read there.
- The server never waits for a transaction that wrote only to temporary or unlogged tables. Its commit is left out if no transaction with its ID or a later one has logged a change.

## Cost

One client read beside two that inserted, in three runs of 2 s on four cores of a busy machine, with the data in memory. Beside ordinary commits, no cost showed: 5,800 to 7,900 reads a second, against 4,900 to 7,000.
Beside asynchronous ones, **reads fell from between 6,200 and 8,000 a second to between 860 and 1,250**, and those commits slowed by a fifth to a third.

The commits of autovacuum, and some of those to temporary or unlogged tables, hold answers too. During a bulk load that is for as long as the followers are behind.

## Test

`TestAsynchronousCommitIsHeardOfByOtherSessionsOnlyWithAQuorum`, `TestCommitThatTheServerLetsGoEarlyIsNotHeardOfUntilItHasAQuorum` and `TestNoAnswerWaitsForAHiddenCommitOrOneThatLoggedNothing`.
