# A standby gave no copy while the guard's role was renamed or demoted

## Found by

An outside check, by a model.

## How it showed

A term change that needed a whole copy could not end.

## Cause

A base backup needs a login, and only a promotion can put the role right.

## Fix

Such a standby gives its files as a closed one does, from its last restartpoint and with no session.
The test then failed one time in three. The receiver's guard had logged in just before it replayed the renaming, and kept that powerless session. It now logs in again once its role is back.

## Test

`TestAStandbyWhoseGuardIsLockedOutGivesACopy`.

## Cost

None.
