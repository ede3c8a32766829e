# A region that missed a site's promotion took that site's timeline

Found by a tester, a model.

## How it showed

East went down, and the site was promoted. The site was then cut off, and east was promoted before it had followed. Both opened timeline `A1`. The archive refused east's WAL, and a restore gave the site's rows.

## Cause

A promotion in a new era skipped a fixed count of numbers from its own log's last, however many eras lay between.

## Fix

It skips that count for each era.

## What stays

Epochs are numbered by the clock, so they can't be counted. Two reopenings of the global store can give one number twice, if a waiver after the second goes back to a log that has nothing of the epoch between.

## Test

`TestARegionThatMissedAPromotionTakesNoTimelineOfThatSite`, and the case of this name.

## Cost

160 small files in the archive for each era that a shard has missed.
