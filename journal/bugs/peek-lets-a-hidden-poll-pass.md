# A statement that named a peek could also poll through a function

`select consume() where exists (select from pg_logical_slot_peek_changes(...))` moved the slot, though `consume` called `pg_logical_slot_get_changes`
and the group had given no consent. The changes would have been lost with a lost answer. The manual listed this as a caveat.

## Cause

The guard judged each decoding by the statement's text alone, and that named a peek and no poll.

## Fix

A decoding that the text permits is now refused if the backend's stack has the executor's record of a call to either form of the poll.
That holds however the call was reached, so views and dynamic SQL are covered too. The stack can only refuse. On a build whose compiler laid the frames out
very differently, the text's verdict would stand as before. It was tested on Debian's 15 and on 18.

| Option | Why not |
| --- | --- |
| Allow one decoding for each peek in the text | If the poll comes first, the peek is cancelled, and the refusal itself loses the poll's changes. |
| Search the catalog for functions and views that poll | It needs a login for each peek, and misses dynamic SQL. |
| Look for the poll's return address | On 15 the function ends in a jump, and leaves none. |

## Lines and test

58 lines were added and 7 removed. `TestPollIsRefusedHoweverItIsSentAndMovesNothing` has six more forms, and failed on the first of them without the fix.
