# A bad page was reported up to a minute after it was found

## Found by

A model, when a new test failed in one of 20 crowded runs.

## How it showed

An idle standby had found a zeroed page, and went on showing a table without those rows, with no fault. A promotion would have been refused.

## Cause

A finding counts once the catalog has confirmed it. The check that asks the catalog sleeps until there is news or a minute has passed, and the scan's finding was no news. The first guess, a scan that was merely slow, was wrong.

## Fix

The scan wakes that check.

## Cost

Not measured.

## Test

`TestAZeroedPageIsFoundAfterARewind`, when it is crowded. Without the fix, 7 of 64 such runs took 44 to 60 s, and the rest at most 21 s.
