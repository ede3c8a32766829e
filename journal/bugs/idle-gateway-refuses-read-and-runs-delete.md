# An idle gateway refused a read and ran the delete after it

## Found by

An outside check of the clients, by a model.

## How it showed

Of 50 pairs of `GET` and `DEL` on values of 1 MB, 32 reads were refused for memory, and their values deleted unread.

## Cause

A run of commands may hold 64 MiB of values, and its length is guessed from earlier reads. A read that found no room could not be repeated once a later write had run. A replica's port had the same flaw.

## Fix

The gateway stops a run at a key whose first read finds no room, and repeats by itself a read of a key that the run does not write later. A primary adds up the values' present lengths, and stops before they pass the limit.

## Cost

More round trips for such pipelines.

## Test

`TestAnIdlePortAnswersEveryReadOfAPipelineWithLongValues`.
