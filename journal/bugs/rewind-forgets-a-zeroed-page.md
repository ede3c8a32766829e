# A rewind made the check forget a zeroed page

## Found by

An outside check, by a model.

## How it showed

A crashed primary had a page of zeros in a table that was never vacuumed. After its rewind no scan found that, and it led again without 226 of 900 rows.

## Cause

Only the list of pages in use tells such a page from a new one. The guard dropped that list whenever the data had a backup label, and a rewind writes one.

## Fix

Which pages are in use follows from the log, so it holds for any data of that log. After a rewind or a base backup the list is brought up to the new redo point and kept, and only the lengths are measured afresh.
The list is stored only once the log that it rests on has a write quorum, so a cut can't make it false. That spares working out what a cut tail had touched.

## Still open

Data that comes from pgBackRest, by a restore or a reseed, still begins with no list.

## Cost

Not measured.

## Test

`TestAZeroedPageIsFoundAfterARewind`.
