# A MySQL move that was asked for under new terms never became quiet

Found by the soak, before the change that caused it was released.

## How it showed

`TestAPlannedMoveLeavesNoCommitInDoubt` and `TestAPlannedMoveLetsTransactionsEndAndHoldsNewOnes` gave up after two minutes on MySQL 9. Where they passed, they took 33 to 148 s, against about 10 s before.

## Cause

Each request with a higher term began the census of `AUTO_INCREMENT` counters again. The tests give every request a new term, so one got through only if the census ended within a millisecond.
Agents that outbid each other would have met the same.

## Fix

A later term takes over the work that is under way, as it already did the port's hold. Counters that have been logged count only while the same hold lasts.

## Test

The two tests above, unchanged.
