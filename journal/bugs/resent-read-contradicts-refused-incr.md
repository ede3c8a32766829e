# A pipeline's resent read gave a value that the command before it had found gone

## Found by

An outside check of the clients, by a model.

## How it showed

Across a failover, `GET a, INCR a, GET a, SET a` answered 5, "not an integer", 5. Another client had set `a` to a word in between.

## Cause

The gateway answers a resent read with what the batch's previous command on that key left. It took every refusal to say nothing about the key, but that one did.

## Fix

After a refused increment that the known value does not explain, the value is no longer known, so such a read is refused.

## Cost

A resent read is also refused after an increment that was refused for overload.

## Test

`TestAResentReadIsNotGivenAValueThatARefusedIncrementContradicts` in internal/simdb/gateway.
