# A refused MULTI shifted a client's replies

## Found by

An outside check of the clients, by a model.

## How it showed

After a transaction, go-redis 9.7.3 reported writes as refused that had applied.

## Cause

`MULTI` itself was refused. That client then leaves the transaction's other replies unread, and uses the connection again.

## Fix

`MULTI` and `DISCARD` get `OK`, the commands between get `REFUSED`, and `EXEC` gets `EXECABORT`.

## Cost

None: nothing in a transaction runs, as before.

## Test

`TestAPipelineIsOneBatchAndKeepsItsOrder`.
