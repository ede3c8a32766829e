# A primary that could not take over its predecessor's settings was not failed over

## Found by

A tester, a model.

## How it showed

It kept every client out for as long as it was watched, though a switchover by hand worked.

## Cause

An earlier fix reported that as a cause which every successor would have too, and its test expected the same.

## Fix

It is reported as an unusable database.

## Test

`TestAPrimaryThatCannotTakeOverTheLastOnesSettingsStaysShut`, and the case of this name.

## Cost

None.
