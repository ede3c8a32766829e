# Two first applies left two divisions of the keys

## Found by

Outside checks of the clients and the operator's tools, by models.

## How it showed

Applies of two and of three shards overlapped. A later, harmless change made most keys read as absent.

## Cause

Each spec was compared and swapped by itself, though a plan rests on all of them. Later plans took the highest count of slots, and wrote it into any spec that changed.

## Fix

Every write of an apply requires one key to be as that apply last saw it (store/specs.go), so the loser writes nothing. A stored slot is copied, never worked out again.

## Cost

Of two applies at once, one fails and must be run again, even if they touch different groups. Specs that 0.2 left in disagreement stay as they are, and clients go by the first, as before.

## Test

`TestOverlappingFirstAppliesDivideTheKeysOnce` in internal/plan.
