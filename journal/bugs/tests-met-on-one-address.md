# Two tests met on one loopback address

## Found by

A model, when the gate failed at `bcbe009b`.

## How it showed

Two tests of `store/member` ran at once, and one's store could not listen.

## Cause

`storetest` drew one of 12,800 ranges of loopback addresses at random, and reserved nothing. The tests of the host and of simdb's gateway did the same. Only labs claimed their range, and the others could draw from a lab's.

## Fix

All of them claim a range through `internal/loopback`.

## Test

`TestNoRangeIsGivenTwice`.
