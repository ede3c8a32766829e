# A short line cost a thousand times its length

## Found by

An outside check of the clients, by a model.

## How it showed

Before `AUTH`, 0.6 MB of lines with many words made a primary grow by about 650 MiB.

## Cause

The parser allocated the rest of the line for each word, and the connection kept them all.

## Fix

Words are decoded where they stand, their number is limited as for other commands, and a long list of them is let go before the next read.

## Cost

None.

## Test

`TestAnInlineCommandTakesMemoryOnlyForItsListOfWords` and `TestAReaderKeepsNothingOfTheCommandsThatItHasGiven`.
