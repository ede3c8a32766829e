# A restore with much WAL could bring revoked logins back

## Found by

A model, in a reading of every time limit in the PostgreSQL engine. It was not seen in a run.

## How it showed

A restore would say that it could not compare the roles, and then go on without barring those that had been revoked.

## Cause

The restored roles are read from a standby, which first replays the WAL since the data's last restartpoint. Copying and replaying that had one minute, however much there was.

## Fix

The copy has no limit, and the replay gets a second more for each 2 MiB.

## Test

`TestTheWaitForRestoredRolesOutlastsTheReplayOfALargeLog` checks only the limit. No restore of that size was run.

## Cost

A restore whose standby never takes sessions waits longer before it says so.
