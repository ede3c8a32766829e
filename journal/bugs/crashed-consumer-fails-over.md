# A consumer that crashes amid a large batch deposes a sound primary (open)

This is how 0.3 stood. [Polls are now refused](polled-changes-are-swallowed.md), and the receipts and reports that this page speaks of are gone, with their tests and cases.

## Found by

An outside check of [the fix for an ended backend](ended-batch-fails-over.md), by a model. It is older than that fix.

## How it showed

Through a sound gateway, a consumer polled into a table in a transaction, pipelined more than the sockets hold, and died. The shard failed over, and gave those changes again.

## Cause

By reading: the gateway queues the end of TLS behind the stuck requests, and closes the socket at once. The port never gets it, and takes the bare close for the gateway's death.

## Why it stays

No fix was tried. The gateway would have to outlive its client, and discard answers, until the server has taken every request, which a lock can put off for good.
A port that forgave a bare close would lose the changes of a gateway that did die.

## Test

cases/open/crashed-consumer-fails-over.
