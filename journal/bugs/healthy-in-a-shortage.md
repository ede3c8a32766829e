# `status` called shards healthy that took no write from a new client

## Found by

The drill's watchdog, 66 times on the full fleet at 32 machines.

## How it showed

On one machine, with 120 shards and the drill on three cores and 60,000 writes a second offered, the watchdog accused `status` over 20 times.

## Cause

There, the drill itself was short. It had 0.6 of a core and its median write took 17 s, while replicas waited 1 ms for a processor and were repaired in milliseconds. Its new client could not get through its own process.
During such accusations, a separate program made 4,892 new connections to the 120 primaries in turn. Each had its write acknowledged, in 0.12 s at most.
With the drill on a core of its own, and the fleet beside 100 busy programs on two, it accused nobody, before the fix or after. That the full fleet's 66 had the same cause is an inference: it has not been run again.

The product had a gap too. A guard takes its own long waits for pauses and leaves them out of its measures, so a starved primary could report nothing wrong.

## Fix

A replica that has [a second of slack](start-on-two-cores.md) is reported as `short-of-processors`, and its shard is then degraded.

The watchdog times its own goroutines. It starts its 5 s again if they have waited over 100 ms on average, since its client's failure then shows nothing.

## Cost

A drill whose own process is that short does not check `status` meanwhile.

## Test

`TestShortageIsReportedForAsLongAsItLasts`, in internal/lab/sim.
