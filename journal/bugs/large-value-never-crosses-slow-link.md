# A long value never crossed a slow link

## Found by

An outside check of the clients, by a model.

## How it showed

At 8 Mbit/s a read of 4 MB was never answered, and held up the shard's other calls.

## Cause

The client reconnected after 3 s with no whole reply, and began again.

## Fix

Bytes that arrive, or that the primary's machine acknowledges, count as progress while someone still waits for the oldest call. Each reconnection for silence doubles the next wait, up to 24 s.

## Cost

A primary that hangs several connections in a row is redialled less often. The search for a new primary is unchanged.

## Test

`TestAValueThatIsStillArrivingKeepsItsConnection`.
