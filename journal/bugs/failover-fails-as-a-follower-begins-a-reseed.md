# A failover failed, with the primary fenced, as a follower began a reseed

## Found by

CI, in `TestBackups/RestoreUnderTheSameName`, which runs `cellmend failover` just after a member has come back with data from before a restore.

## How it showed

The command said `too few replicas completed the fence`. The primary was `fenced, but not counted`, and the member that had come back
refused a token for its earlier run. The shard took no writes until its agents began another term. Nothing was lost.

## Cause

A term change that deposes a living primary leaves its answer out if the followers seem enough without it. A reseed begins a new run, so one of
them dropped out between the first question and the fence. The old primary and the other follower were enough, but the choice was never made again.

## Fix

When the rest are too few, at the fence or in the copy, the old primary's answer counts after all. It stays out if it is suspect or the successor
can't reach it, which is why it was left out. The test on real processes is unchanged.

## Test

`TestAFailoverCountsTheOldPrimaryOnceAFollowerDropsOut` gave CI's message without the fix.

## Cost

Not measured. It acts only where the change would have failed.

## Wrong guess

At first this looked like a test that should wait for health before its command. An operator need not wait either.
