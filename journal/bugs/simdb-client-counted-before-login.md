# simdb's port counted a client as let in before it had logged in

## Found by

A model, with the first test of how that port times its new clients. No release has the bug.

## How it showed

The port refused every new client's first write for overload, and its verdict stayed `Open`, so `status` heard nothing of it. The same was true of logins that hung after their `AUTH` had been read.

## Cause

A client counted as let in when its first batch had run. But the port runs the pending batch before any command that is no read or write, even if that batch is empty. So `AUTH` itself ended the timing.

## Fix

Only a batch with a request in it does so.

## Test

`TestAPortIsShutWhileEachNewClientIsRefusedForOverload` and `TestAPortIsShutWhileItsLoginsHang`, in `internal/simdb/front`.
