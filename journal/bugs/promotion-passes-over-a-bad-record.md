# A promotion's check of files was told to pass over a bad record

Found by a model, which ran `TestNoDamagedSegmentIsArchived` on crowded cores.

## How it showed

The test failed in a few runs of a hundred, with `its files could not be checked: invalid WAL record`.

## Cause

The test damages two segments that a standby has replayed, and promotes it. On crowded cores the check of files had not yet read them. It could then not know what the pages must hold, and refused.

b104844c took that for a regression, and let the check go on. That was wrong twice. It let doubt pass, and it cured nothing, since each reading of pages follows the log again and met the same record.

## Fix

b104844c's change is undone: the refusal is right. The test, whose subject is the archive, now waits until the check has read the log before it does its damage. Its assertions are the same.

## Test

`TestNoDamagedSegmentIsArchived`. No test shows the refusal itself, since none can hold the check back.

## Cost

A standby can't lead if a record goes bad between its replay and the check's reading of it.
