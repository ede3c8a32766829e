# A lost host was replaced too late when processors were short

## Found by

The checker, on the full fleet at 32 machines.

## How it showed

P1 broke 77 times, with replacements that followed after 30 to 34 s.

## Cause

A host that fell silent while processors were short was waited for 20 s in place of 6. That left 10 s for a replacement just when it is slowest. That this caused the 77 is an inference: the fleet has not been run again.

## Fix

Such a host gets 15 s, as any failing replica does.

## Cost

A host that is only starved, and is silent for 15 to 20 s, now has its replicas replaced.

## Test

`TestHostThatIsLostWhileProcessorsAreShortIsReplacedInTime`, in internal/lab/sim.

## It came back

With 15 s, [the simdb fleet](../full-size-with-nodes.md#what-was-left) broke P1 104 times, and began its last replacement about 20 s after the fault. Any machine that had been called starved got the whole wait,
and a busy one with a fifth of its time stolen is called so, though it answers in milliseconds. The simulation showed it: 81 replicas of such a machine were replaced after 18.6 s. The fleet's logs are gone, so that this was its cause is an inference.

The wait is now 6 s plus the slack that the replica last reported, and still 15 s at most. The 81 were replaced after 9.6 s. `TestBusyHostThatIsLostHasAllItsReplicasReplacedWithoutDelay` has a smaller form.

A lab of 3,900 packed replicas then overloaded six cores, and lost two hosts. Each host's first replacement began 15 s after it fell silent, and most followed within 3 s, so the wait sets the pace and no queue does.
A host whose ports are closed is not merely starved, and now gets only the 6 s (`TestStarvedHostWhosePortsCloseIsReplacedWithoutDelay`). That lab was not run again.
One of 2,100 replicas showed no gain. Replacements began after 6 s with both builds, in one run each. The slowest repair took 16.8 s before and 17.4 s after, and the slowest outage 3.0 s and 4.8 s.
