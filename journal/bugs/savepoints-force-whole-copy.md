# A deposed primary was copied whole if a transaction had over 64 savepoints

## Found by

An outside check of PostgreSQL's clients, by a model.

## How it showed

A transaction with 100 savepoints was open at a primary's last checkpoint, and it died with a tail. It followed again after 12 s, by a base backup, where a rewind takes 2 s.

## Cause

Data was rewound only once its server had answered, which shows that it is consistent. Such a server takes no session until it learns which transactions are running, and so was taken to be waiting for WAL that had been cut.

## Fix

The server's own line that it is consistent counts as well. It is shut down once it has run out of WAL and stood still for 2.5 s, and the control file is checked before the rewind, as ever.

The line is known only in English, so with another `lc_messages` the data is copied as before. The routine that logs it also logs the end of a backup, which is not enough.

## Cost

None.

## Test

`TestClosedServerThatHasDivergedIsRewound`.
