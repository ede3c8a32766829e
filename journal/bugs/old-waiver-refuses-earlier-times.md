# An older release's waiver makes restores to earlier outages be refused

## Found by

A tester, a model.

## How it showed

A restore to just before an ordinary failover was refused, because `92c9a090` had made a waiver later. That release restores it.

## Cause

Its record does not say where the waiver's log ended, so the break is taken to be anywhere before.

## Fix

None. In doubt a restore refuses, and names a time that works.

## Test

`cases/open/old-waiver-refuses-earlier-times` is expected to fail.

## Cost

None yet.
