# A release that was run again warned falsely of repeated IDs

## Found by

A tester, a model that had written none of the code.

## How it showed

A release was killed near its end and run again. It then said that the data might give out a transaction ID or a sequence's value again.

## Cause

The first run had moved those on, and had then taken away the guard's login. The second tried to log in to do that work again, and reported its failure.

## Fix

A release notes that it has done the work, in `current/succeeded`, with the log's position. A later run at the same position skips the work.
To give the role its login back instead would use a transaction ID, perhaps before those were moved on.

## Cost

One small file.

## Test

`TestAReleaseThatIsCutShortAfterItsPromotionGoesOn`, which now fails the first run at its last step.
