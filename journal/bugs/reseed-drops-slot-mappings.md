# A whole copy left out the mapping files that slots need

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

After a `VACUUM FULL` of a catalog table, a replica that had been reseeded from a follower could not keep a logical slot whose consumer was behind.

## Cause

A standby's server removes those files, and the guard keeps them beside the data. A copy had only the server's own.

## Fix

A copy also has each kept file that the source's server has removed.

## Cost

None beyond the files' size.

## Test

`TestCopyTakesTheMappingsThatItsSourceKeepsForSlots`.
