# The guard's own login stopped a standby that was replaying a clone

## Found by

`TestFilesThatTheServerRemovesAreNoLoss`, once, under the race detector on a crowded machine.

## How it showed

With no fault, a standby exited with `could not stat file "base/1/pg_internal.init.32099"` while it replayed `CREATE DATABASE ... STRATEGY FILE_COPY`. No data is lost by that, since a restart replays the clone again, but the standby's readers are cut off.

## Cause

The first login to a database writes its cache of relations to a temporary file, and renames that. Replay of a clone lists the template's directory and then opens each file, with no lock against logins. The census logs in to every database, templates too.

## Fix

The census does not log in to a template while replay has a clone of it ahead, and the feed holds a clone back while such a login is under way. A client's own login to a template on a standby can still do this, as on any PostgreSQL standby.

## Cost

Replay of a clone can wait for one login, for 2.5 s at most.

## Test

`TestALoginToATemplateWaitsWhileItsCloneMayBeReplayed` and `TestACloneIsNotFedDuringALoginToItsTemplate`. They test the two waits. The race itself, which lasts a few milliseconds, was not reproduced.
