# A query's temporary files cost a failover

## Found by

An outside check, by a model.

## How it showed

A large sort filled the disk, and the primary was moved. Its successor met the same query.

## Cause

The guard saw a full disk before the server had failed the statement and freed its files. The server's own WAL could also have found no room.

## Fix

Each replica cancels the statement with the most temporary files, among those that grow, once under 96 MiB would be left at the next look. The port turns the error into `53100`. A backend with under 8 MiB is spared.

## What failed, and wrong guesses

A default for `temp_file_limit` would not do, since it is for each process and knows nothing of the free space.

## Test

`TestAStatementThatWouldFillTheDiskWithTemporaryFilesFailsAlone`, and the case of this name.

## Cost

A statement that would just have fitted now fails. A replica looks at its free space once a second, and more often with under 4 GiB.
