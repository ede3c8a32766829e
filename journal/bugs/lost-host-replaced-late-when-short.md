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
