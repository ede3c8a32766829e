# A resumed roll stopped on a false report of an old version

## Found by

An outside check, by a model.

## How it showed

An upgrade's roll was interrupted just after a host's trial, and resumed at once. It said that an observer ran 0.3, which no machine had any more.

## Cause

The roll took any run other than the one that it had ended for the next one. An observer that no primary names yet is reported from its agents' memory,
and one of them could still remember the run before. The same test could have counted a replica as back before it had started.

## Fix

Only a sighting that is younger than the restart counts, for the version, for the database's errors, and for being back.

## Test

`TestARestartIsJudgedOnlyBySightingsSinceIt`, and the case `resumed-roll-reports-old-version`, which passed 5 of 5 runs. It had failed only at times before.

## Cost

Not measured. A roll may wait for one more report.
