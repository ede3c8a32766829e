# A restore onto empty replicas could still take a lost region's history

## Found by

A tester, a model.

## How it showed

A promoted site had archived nothing, and lost its data. A restore to a time gave none of the site's rows, and after a later waiver `--to latest` gave the lost region's. Both exited 0.

## Cause

Empty replicas go by the record's list of breaks. The check read only the last entry, and let a record of the lost side prove that the time had been passed.

## Fix

Each break before the point must be on the archive's line, unless a later break gave it up or the search relied on nothing after it.

## Test

`TestAPointAfterBreaksMustBeOnTheSideThatEachTook` failed without the fix, as did the cases `empty-site-restores-to-a-time-without-its-rows` and `second-break-hides-the-first`.

## Cost

Such a restore is refused.
