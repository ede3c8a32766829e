# A host's kill could land after its replica had answered a fence

## Found by

A reading of the code, noted in [hosts-and-files.md](../hosts-and-files.md). The simulation shows it with a host that is held up.

## How it showed

A host checked a restart's token and was then paused. The replica was fenced, and could be promoted, and the kill came afterwards under the older token. That breaks P2, and costs a second failover.

## Cause

The host's last look at the promise and its signal are two steps, and a running replica takes tokens by itself.

## Fix

The host flags the promise directory from before that look until the kill, with a lock that ends with its process (disk/flag.go). A replica stores a token and then waits while the flag is up.
So the host sees the token, or the replica dies before it answers.

Stopping the process for the look was not chosen, nor a marker file: a host that died at that moment would have left the replica useless.

## Cost

Three system calls in each change. A replica whose host takes over a quarter of a second to decide refuses the change, which is then tried again or goes on without it.

## Test

`TestReplicaThatItsHostIsAboutToKillAnswersNoFence` in internal/lab/sim, and `TestAFlagIsSeenUntilItIsLowered` in internal/disk.
