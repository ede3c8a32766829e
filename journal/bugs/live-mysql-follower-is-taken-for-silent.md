# A gateway took a live MySQL follower for a silent one

## Found by

A tester, a model.

## How it showed

A gateway ran with `--max-silence 2s`. While a follower ran a long query, its two peers were paused for 4.5 s. The gateway ended that query in 3 of 6 tries. Beside it, gateways with 3 s and 5 s ended none. No release had the flag.

## Cause

A MySQL port asks whether its rows are fresh before it sees that a probe has hung up. With no peer to answer, each such round takes 1 s, and a probe can wait for two. With the 0.4 s between probes, that is more than the 1.9 s that the bound allowed.

## Fix

The least `--max-silence` is 3 s. Looking for the hang-up before the round would not be enough, since the hang-up often arrives later. A PostgreSQL port begins no round for a probe.

## Cost

No MySQL gateway can have a bound below 3 s.

## Test

`TestAGatewayRefusesABoundOnSilenceThatALiveFollowerCanMiss` in cmd/cellmend-mysql.
