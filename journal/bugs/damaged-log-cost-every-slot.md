# One bad byte in a follower's log cost every logical slot

## Found by

A tester, a model that had written none of the code. The bug came with the change that makes mapping files from the log, and was in no release.

## How it showed

One byte was changed in an old segment of a follower's log, of which its server had a sound copy. A switchover to that follower left both slots invalid, even one that was made after the damage.

## Cause

A promotion read the log once, from the oldest slot's position. If that stopped short, it gave up every slot.

## Fix

Where the log is damaged, the records are read from `pg_wal`. If neither has them, the reading begins again at the next slot's position, so only the slots that need the damaged record are lost.
To demand only the files that the set lists would have been cheaper, but a rewrite can be later than the set, and a listed file can be incomplete.

## Cost

None while the log is sound. A planned move still does not know of damage that both copies have, or that is in a segment which the server has removed. It then invalidates the slots that need that record.

## Tests

`TestDamageInTheLogCostsOnlyASlotThatHasNoSoundCopyOfItsWAL`, and the case `harmed-log-costs-a-slot-in-a-switchover`.
