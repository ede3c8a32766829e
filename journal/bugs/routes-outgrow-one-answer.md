# A large fleet's routes did not fit in one answer

## Found by

A reading of the code, by a model.

## How it showed

An answer may have 16 MiB, which is 168 bytes for each of the 100,000 shards that a fleet may have. No client could have started on such a fleet. A test with long records shows it; no fleet so large was run.

## Cause

The whole list was one answer.

## Fix

It comes in pages of 12 MiB, to a client that asks for that and to one that follows changes.

## Cost

The protocol has four more fields. A client of 0.2 still gets the whole list, or an error. Operators' reports that list every shard are not paged.

## Test

`TestRoutesThatAreTooLongForOneAnswerComeInPages` in internal/console, and `TestEveryPageOfTheRoutesIsRead` in client.
