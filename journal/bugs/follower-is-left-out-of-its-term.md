# Three ways in which a follower was left out for long

## Found by

The simulation: seeds 1522485 and 30236972, and the test that was written for the first.

## How it showed

A follower did not follow for 13 s or more. In the first seed the shard took no writes meanwhile.

## Cause

- An announcement was sent again after 1 s, and the repeat attached the follower. The first request's confirmation then timed out, and parked it.
- A lost packet parked a follower during a renewal that was made because its cell did not attach it.
- Only one follower was fenced, and its cell's agent had lost the global store. No other cell knew of the open term.

## Fix

A confirmation that fails no longer undoes a later one. The announcement is repeated to such a follower for up to 4 s. An open term is referred to the other cells' agents, as a replacement is.

## Test

`TestAnnouncementIsRepeatedToAFollowerThatItsCellNeglects` and `TestOpenTermOfOneFollowerIsReferredByACellWithoutTheGlobalStore`.

## Cost

Such a term change may report its end up to 4 s later. Its primary serves as soon as before.
