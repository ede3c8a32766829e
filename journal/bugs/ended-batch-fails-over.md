# Ending a backend that had polled deposed a sound primary

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of the gateway's fixes, by a model. It is a regression from [the fix of a reset](report-resets-last-answers.md).

## How it showed

A consumer polled a slot in a transaction, and sent a large batch that waited for a lock. `pg_terminate_backend` then led to a failover in 11 of 23 tries, and in 0 of 12 at 0b5c28c. No change was lost.

## Cause

A gateway whose port had said its last words threw away the requests that it had not sent, with part of a TLS record, and so could not end TLS in good order. The port stays for that end, and took the bare close for the gateway's death.

## Fix

Such a port reads on, so the gateway sends the rest, and then the end of TLS. It gives those bytes up only once its replica is superseded.

## Cost

The client's connection closes only after those requests have left, at most one read's worth.
By reading, a client that leaves while its own requests are stuck like this can still pass for its gateway's death. That costs a failover if it has an unsettled poll, which is then given again.

## Test

`TestAGatewayEndsInGoodOrderBehindRequestsThatWaited`. The case passed, and was removed. A first test, through a real port, passed without the fix too, since the port took the requests too soon.
