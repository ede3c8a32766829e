# A slow machine gave up the repair of the guard's role

## Found by

A model, as it repeated tests.

## How it showed

`TestRoleIsRestoredWhateverTheServersSettingsAndDatabases` failed now and then on crowded cores. The next primary was still locked out, and needed a term more.

## Cause

The repair shuts the server down and runs it in single-user mode. It did that under the promotion's limit of 10 s with no progress, and neither step shows any.

## Fix

It has a minute of its own.

## Test

That test is unchanged. Twelve copies on one crowded core failed 8 times without the fix, and never with it.

## Cost

A repair that hangs is given up 50 s later.
