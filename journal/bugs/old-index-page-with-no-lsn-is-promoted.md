# An old index page with no LSN passed the check

## Found by

A tester, a model.

## How it showed

An adopted cluster had a B-tree that was built under `wal_level = minimal`. A standby lost a write to it, and led. A row was missing by its key, and the key was taken again.

## Cause

The cure for a false alarm about SP-GiST's recycled pages accepted any index page with an LSN of 0.

## Fix

It accepts only an empty one.

## Test

`TestOnlyAnIndexMayEmptyAPageWithoutLoggingThat` and the case of this name failed without the fix.

## Cost

None.
