# A standby whose virtual machine was paused could pass its bound on staleness

## Found by

A model, while it looked elsewhere for the mistake behind [a paused primary's old answers](paused-machine-reads-stale.md).

## How it showed

A standby was paused and cut off for 8 s, and resumed with no clock advanced. A reader that came through the gateway then missed an update that was over 6 s old, with a bound of 5 s.

## Cause

The standby timed the age of its primary's last word by its own clocks.

## Fix

A standby can't tell such a pause from the first moment of a failover, so it must hear from another machine after each request.

| From | Result |
| --- | --- |
| the primary | No transaction could begin during a failover, which is what standbys are read for. |
| the gateway, whose clock travels with each request | Tried. It failed with the gateway on the same machine, and for a session that begins after the pause. |
| another member, which gives its latest commit and that one's age | A standby that is a little behind, but within the bound, would have to wait for replay or fail. |
| another member, which keeps a history of horizons and is asked about the standby's own position | Chosen. |

The history is thinned by age, so it has a few hundred entries and overstates a staleness by at most 20 ms and a sixteenth. docs/protocol.md says why k eligible followers must agree.

## Cost

Each transaction on a standby waits for a round trip to another member, beside its query. The median of 2,000 `select 1` through a gateway rose from 0.31 ms to 0.60 ms, in one run each on three shared cores over loopback.
A standby that reaches no other member takes no readers. Two members that are paused together can still pass the bound, and only asking the primary would close that.
The guard's part added 344 lines and removed 7, tests included. The port's is counted with [the fix for procedures](procedure-escapes-max-staleness.md).

## Test

`TestAFollowerWhoseClocksStoodStillIsNotFresh` and `TestAPrimaryAloneCannotCallItsNeighbourFresh`, which both fail if a follower goes by its own history alone.
