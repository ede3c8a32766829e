# An idle connection kept its last long value

## Found by

An outside check of the clients, by a model.

## How it showed

200 idle connections that had each set 4 MB held about 1 GiB in the gateway.

## Cause

The list of a command's words still pointed into a buffer that had been replaced.

## Fix

The list is cleared before each read.

## Cost

None. Such a connection still keeps a buffer of 256 KiB.

## Test

`TestAReaderKeepsNothingOfTheCommandsThatItHasGiven`.
