# Swapping two databases' names got a sound replica called damaged

## Found by

An outside check of the [checks for damage](damaged-standby-is-promoted.md), by a model.

## How it showed

A database and its clone swapped names just after a `TRUNCATE`. A standby said that it had lost the table's old file, dropped its readers and was reseeded.

## Cause

The guard listed the databases, and later logged in to each by name. A clone has its template's file numbers, so the wrong catalog still named the file.

## Fix

Each such session first checks its database's ID. If that is another's, the look is left for the next time.

## Cost

One more short query in each such session.

## Test

`TestACloneThatTookItsTemplatesNameIsNotAskedAboutTheTemplatesFiles` in internal/postgres.
