# The gateway's pacing stalled a pool with a short timeout

## Found by

A tester of the pacing, a model that had written none of it. The pacing was in no release.

## How it showed

A pool with a short timeout got no answer for 6.5 to 11 s at a time, though its machine was idle.

## Cause

The gateway let one of that client's logins go on every 2 s. Such a login always met the oldest request in the client's queue, which had no time left, so it was wasted too.

## Fix

The logins now wait together and go on together. The first wait is 125 ms, and each is twice the last, up to 8 s.

A first try made the rest depend on how long a login had taken. It still left gaps of 2 to 6.6 s, and was dropped.

## Cost and test

In one run, the longest gaps of three such pools were 289, 407 and 954 ms. Those of `590aa022`, which paces nothing, were 231, 785 and 1,324 ms.
More logins now get through in an overload, so the gain in [the overload drill](../crowded-cores.md#overload) may have shrunk.

`TestWastedLoginsWaitButNeverForLongAndHoldUpNobodyElse` shows the waits.
