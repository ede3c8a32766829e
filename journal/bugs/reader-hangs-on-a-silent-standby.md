# A session on a standby whose cell was lost hung with no error

## Found by

An outside check, by a model.

## How it showed

A session read from a standby through the gateway, and that standby's cell went silent. Its next read had waited for 196 s when the check gave up. In one cell loss, 8 of an application's 12 workers were stuck, although every shard took writes. MySQL's gateway had the same gap.

## Cause

A gateway ended a session only when a new record took its replica's role away. A silent primary is soon replaced, but a silent follower stays in its cohort.

## Fix

A gateway probes each follower that has sessions, and ends those within the bound. [The design](../upstream.md) has the options. simdb's gateway needed nothing: it sends commands only to primaries, and each has a deadline.

## Cost

About one short connection a second, from each gateway to each follower that it uses. The read in that check now fails after 4.5 s.

## Test

`TestASessionLeavesASilentFollowerWithinTheBound` and `TestASessionStaysOnAFollowerThatIsAlive` in internal/upstream, `TestASessionEndsOnceItsFollowerIsSilent` in internal/mysql/gateway, and `TestNoReaderHangsOnASilentStandby` in cmd/cellmend-postgres.
