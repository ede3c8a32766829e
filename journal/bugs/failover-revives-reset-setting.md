# A failover can bring back a setting that was reset

## Found by

An outside check of recent fixes, by a model.

## How it showed

A setting was made on one primary, carried to another replica by a failover, and later reset on the first. When the second led again, the setting was in force, with no alert (2 of 2).

## Cause

By reading: `inheritOverrides` goes only through the names that the last primary has. A value that was reset is listed as superseded, but nothing removes it. It came with the carrying of such settings.

## Fix

None has been tried. The carrying stays, since without it every failover dropped such settings.

## Test

The case `failover-revives-reset-setting`, which is expected to fail.
