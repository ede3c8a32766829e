# A slot that was made while another moved on was not carried

## Found by

An outside check of PostgreSQL's clients, by a model, in a run with random faults.

## How it showed

A second slot's creation waited for an open transaction. After that a failover left it invalid, a switchover was refused, and an alert asked for a free slot though there were several.

## Cause

A new slot starts from the guard's hold on the catalog. While it was unfinished, the hold followed the other slot past it, and could not go back.

## Fix

The hold goes back when a slot needs older rows. That slot has kept them, and its state is read again afterwards to show that it still does.
Counting unfinished slots too would not have been enough, since one can begin between the count and the move.

## Cost

The server moves a hold back only by way of none, for the time between two messages of one write. The new slot keeps the rows meanwhile, unless it is dropped in that instant.

## Test

`TestSlotThatIsMadeWhileAnotherMovesOnIsCarried`.
