# A resumed adoption wrote its plan's access rules over later edits

## Found by

An outside check of adoption, by a model, which read the code.

## How it showed

`adopt` was interrupted with the server stopped, and a role was then shut out in `pg_hba.conf`. The adopted shard had the earlier rules.

## Cause

The rules are read from the running server, and written into the data when that is moved.

## Fix

The hand-over refuses if the file differs from the plan, and asks for the server to be started again, so that the new rules are judged like any others. Copying the file unjudged could take over a line that can't be honoured.

## Cost

An edit in the seconds of an ordinary cut-over stops it too, until the server is started. The plan has one more field. A plan that 0.2 made names no file, and is not checked.

## Test

`TestAccessRulesThatAreEditedWhileTheServerIsStoppedAreNotUndone`.
