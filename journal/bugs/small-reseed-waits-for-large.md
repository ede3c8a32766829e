# A reseed waited without limit behind large ones

## Found by

An outside check of the core, by a model.

## How it showed

With four large copies under way on a host, a nearly empty follower there was not repaired in 35 s.

## Cause

The limit on reseeds counted copies, however long they ran. P1 lets no budget delay a repair, nor the start of a large copy.

## Fix

A reseed that has waited 10 s for a place starts without one.

## Cost

Many large copies on one host now share its disk and its link, where they used to take turns.

## Test

`TestReseedStartsInTimeBehindCopiesThatLast`, in internal/lab/sim.
