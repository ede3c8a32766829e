# A standby whose default is serializable could not be adopted

## Found by

An outside check of backups and adoption, by a model.

## How it showed

`inspect` and `adopt` failed with "cannot use serializable mode in a hot standby".

## Cause

Their sessions took the server's default isolation level.

## Fix

Each query sets its own. A setting for the session would have hidden a default from the server's command line, which the adoption must carry over.

## Cost

None.

## Test

`TestStandbyWhoseDefaultIsSerializableIsAdoptedAndKeepsThat`.
