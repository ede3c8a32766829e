# A step of an agent's clock falsified the ages of faults

Found by an outside check, by a model.

## How it showed

After a step of ten minutes back, a fault of 25 s was 0 s old in the metrics, which the alerts go by. After a step forward it was 627 s old.

## Cause

A fault was dated once, by the wall clock, and its age was the wall clock less that date.

## Fix

An agent dates a fault again if its wall clock has moved against its monotonic one. A digest also carries its agent's clock, and a report corrects the dates of one that is over 5 s off.

## Test

`TestAStepOfTheClockChangesNoEpisodesAge`, `TestAFaultHasItsTrueAgeWhateverItsAgentsClockShows` and the case `clock-step-falsifies-ages`.

## Cost

A digest has one more field.
