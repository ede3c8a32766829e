# An adopted standby's commit log was unchecked until its second start

## Found by

A tester, a model.

## How it showed

A sector of `pg_xact` was zeroed at its first restart. It then led with 2,952 of 5,000 rows.

## Cause

The first start learned no statuses, since the log lacked its checkpoint, and a shutdown's checkpoint names no oldest running transaction. The next start took the harmed page for the truth.

## Fix

The first start goes by the control file, learns every status that is marked committed or aborted, and stores those before the server runs.

## What failed, and wrong guesses

At first they were stored only with the next checkpoint, which left the same gap for some seconds.

## Test

`TestAdoptedDataKnowsItsCommitLogFromItsFirstStart`, and the case of this name.

## Cost

None.
