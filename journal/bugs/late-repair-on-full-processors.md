# Repairs miss P1 on a machine that is far short of processors

## Found by

The full fleet on 32 machines, and outside checks by a model.

## How it showed

A fleet of 45 shards shared one core with 400 busy programs, and 30 followers were killed. In three runs, 30, 20 and 17 of them had not been started 30 s later. All were well once the load had ended.

## Cause

Each store, agent and host had about 1% of the core, which is less than an idle store needs. An agent found its cell's store down for 13 s on end, and gave up starts since their locks' leases might have run out.
A new replica had a seventh of 1%, and so took many seconds to get as far as its lock file.

## Fix

Stores, agents and hosts run at the niceness -20, which is 87 times an ordinary weight, where it was 9. A replica that is restarted, or replaces another, runs at -10 until it has had a second in which it did not wait for a processor.

| Build | Followers not started after 30 s |
| --- | --- |
| before | 17 |
| a head start alone, with the host's weight | 30; 30 |
| that, with stores and agents at -20 | The fleet's own start starved its hosts, and agents took one for gone. |
| hosts at -20 too, and no head start for a new shard's replicas | 0; 0 |

The head start was not tried without the new weights' last form, nor they without it. [Earlier work](../short-of-processors.md) had ended [the collapse](start-on-two-cores.md).

## What is left

Beside n busy programs, a process of weight w gets at most w/(w+n) of a processor, so some larger n still takes a restart past 30 s. A database server gets no head start, and a host with no privilege has none to give.
A host that dies during a head start leaves that replica at -10 until it restarts.

## Test

cases/fixed/late-repair-on-full-processors, and `TestAHeadStartEndsByItself`.
