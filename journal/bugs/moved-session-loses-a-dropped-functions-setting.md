# A moved session lost a setting that a dropped function had made

Found by a tester, a model.

## How it showed

After a session's login, a function that sets `app.tenant` was made, called and dropped. After a switchover the session went on with no tenant, and no error.

## Cause

PostgreSQL lists no custom settings, so their names are found in the text of requests and of the database's code. The catalog was the same at the move as at the login.

## Fix

The primary's guard sees each commit before it is acknowledged, and notes those that invalidate a function or a rule. In a survey the port gives the gateway the ones since the session's login.
If one of them has left no row in `pg_proc` or `pg_rewrite`, the session is ended with `57P01`.

A tester, a model, found that another session's temporary view then ended every session, and so did a `GRANT` on a built-in function. The guard now also reads the rows that such a commit has added.
One that adds none is passed over, and so is one whose rows are all in a temporary schema.

## What was rejected

The server's counts of catalog rows lag by up to ten seconds. To look for called names that no longer exist would miss triggers and views, and take aliases for functions.
To end sessions at any such commit would let one session's temporary function end all the others.

## What stays open

A policy, default or constraint that itself calls `set_config`, with no function of the database's in between, is still missed if it is both made and dropped since the login.
Policies and defaults have no cache of their own. Their commits look like any other change of a table, and every `CREATE TEMP TABLE` would then end all sessions.
`cases/open/moved-session-loses-a-dropped-policys-setting` shows it.

## Test

`TestMoves/doubtful_sessions`, `TestACodeLogStillNamesTheDatabasesOfTheChangesThatItForgets`, and the case of this name.

## Cost

A temporary function or view that has come and gone ends its database's older sessions at a move if its row can't be read: in a compressed image, a subtransaction or a rewritten catalog.
So do over 4,096 new functions or views since a session's login.
A new message from the port, which older gateways ignore. Both must be new for the fix to hold.
