# The undo of a restore locked out a declared role

Found by a tester, a model.

## How it showed

A shard was restored to a time when a declared role had `NOLOGIN`. The undo left it with no login and no password, and `apply` did not mend that.

## Cause

A restore notes each login that only it took away. For a declared role, the entry that overrules the declaration took the note's place, so the undo took the login for revoked.

## Fix

Such an entry now says whether it is a note too. It stops being one when the log shows the role changed, as other notes do, and goes on overruling.
To count every such entry as a note would have had replicas read their logs again after each restore of a shard with declared roles.

## Test

`TestAnUndoGivesADeclaredRoleOnlyTheLoginThatARestoreTookAway`, and the case of this name.

## Cost

One more field in the ledger, which older programs ignore. The undo of a restore that they made still bars the role, and names it.
