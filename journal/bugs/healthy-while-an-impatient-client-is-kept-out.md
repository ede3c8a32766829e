# A shard was healthy while a client with a timeout of 1 s could not log in

## Found by

[An outside check](../outside-checks-0.4-last.md), by a model, which saw it for 8 s. In a lab, ten logins in a row with `post_auth_delay=1` then timed out after 1 s, and the shard stayed healthy.

## Cause

- A PostgreSQL primary holds a caller that seems to search for 1.5 s, and stopped that client's clock meanwhile.
- A client that gave up before 1.5 s counted only at one step of a PostgreSQL login. At the later steps, and on the other engines, it left no trace.

## Fix

The hold counts. On every engine, a client that hangs up after the replica has kept it for 0.75 s makes its shard degraded. In that lab, the shard now is after 1.2 s.

I did not lower the limit of 1.5 s itself. It also decides when a port is shut or crowded, and a client that is content to wait for a second has lost nothing.

## Cost

Such clients now hold up a roll or a rebalance, as any degraded shard does. A swamped machine still holds their logins.

## Test

`TestAPrimarysHoldOnASearchingCallerCountsAgainstItsPort` in internal/postgres. `TestAClientThatHungUpBeforeItsAnswerIsLate` and two rows of `TestAPortIsJudgedByTheFateOfItsNewClients` in internal/arrival.
