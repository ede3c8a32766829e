# simdb took the fleet's password in plain text from any address

## Found by

An outside check of earlier fixes, by a model.

## How it showed

A replica's port and the Redis gateway accepted `AUTH` and writes from another machine with no TLS.

## Cause

TLS was offered on those ports, and never required.

## Fix

Plain text is taken only from a loopback address.

## Cost

Clients on other machines must use TLS.

## Test

`TestAnotherMachineNeedsTLS` in internal/simdb/front.
