# A roll that was run again broke a second replica

## Found by

`TestGateway/roll_of_a_bad_setting`, which failed now and then.

## How it showed

A roll stopped at a replica whose server could not start with a bad setting. The next roll restarted a replica of another shard, which then could not start either.

## Cause

A roll passes over a host that must wait, as one does while a replica on it is silent. The broken replica is silent whenever its agent restarts it. A new roll also took the hosts in their usual order, whichever one the last had stopped at. Both were found by reading the code, since the failed run kept no record of the roll's choice.

## Fix

Every roll begins at a host that an earlier one left unfinished, and never passes over it.

## Cost

While that host must wait, a roll does no others, unless it is given only their names.

## Test

`TestARollThatIsRunAgainBreaksNoOtherHostWhileTheUnfinishedOneMustWait`.
