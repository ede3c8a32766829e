# The Go client took a failover for overload

## Found by

An outside check of a record of clients' requests, by a model.

## How it showed

As a failover ended, writes with 9 s left were refused as overload, if others with short deadlines shared the client.

## Cause

Expired writes leave gaps, past which repeats go one at a time, so the new primary seemed slow. One hurried call's refusal then shed every call that had waited, though it had waited for the failover.

## Fix

Repeats do not count toward the shard's pace. A call's wait counts from the end of the outage, and only the refusal of a call with at least half its time can shed it.

## Cost

Overload right after a failover is noticed a little later. Each gap still costs a commit.

## Test

`TestOnlyOverloadThatACallHasItselfWaitedForShedsIt`.
