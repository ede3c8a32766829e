# Two hundred PostgreSQL shards on one machine

The goal is 200 shards at 4,000 writes a second on 32 cores, through faults. Version 0.3 could not start 100. **The goal is not met.**

## What was run

Three cells, a tmpfs, PostgreSQL 15, and clients that log in to every replica whenever a request has waited for 250 ms.

| Build | Runs | Replicas up after | Result |
| --- | --- | --- | --- |
| `3848a52`, with paced starts and quiet replicas | 3, with faults | 50; 30; 31 s | One did not end. The others broke P1 169 and 223 times, with a median write of 1.8 and 1.6 s. |
| `d444523`, which keeps logins away from a promotion | 3, with faults | 31; 29; 29 s | P1 broke 224, 231 and 228 times, with a median write of 1.0 to 1.7 s. |
| a later one, beside other work | 1, no fault | 43 s | The median write took 4.5 s. |
| the same, with four cores for the clients alone | 1, no fault | 42 s | 2.4 s, with 1,240 forks a second and no idle time. |
| with [rests for searches](postgres-failover-time.md) | 1, no fault | | Forks fell to 20 a second after about 14 s, and the median write was 10 ms. |
| the same | 1, with faults | | It had not ended after 210 s. |

No run that ended lost a write or made a needless failover. At `d444523` a standby with a wrong setting followed again after 27 to 59 ms at the median. The write that shows it came over 30 s later.

## Forty shards

Version 0.3 and `c7c4fd3` ran in turn on 32 cores, at 2,000 writes a second. Each run of 42 s had about 50 wrong settings and 15 killed standbys with the global store dead, 10 killed primaries, and a cut of 5 s.
Every promise held, with no needless failover. The hypervisor withheld more time from 0.3's runs. Its figures also include the lab's own work, about 25 ms for a setting and 55 for a kill, so **the first two rows show no gain**.

| ms | 0.3 | `c7c4fd3` |
| --- | --- | --- |
| wrong setting: median | 36.9; 35.2; 45.5 | 17.3; 17.4; 15.4 |
| slowest | 54.8; 63.4; 133 | 25.5; 24.3; 21.9 |
| standby killed: median | 437; 405; 438 | 161; 182; 154 |
| primary killed: median | 349; 338; 348 | 156; 178; 159 |
| slowest | 418; 383; 438 | 235; 242; 205 |
| a cell cut off: slowest | 2,091; 2,357; 2,163 | 1,542; 1,491; 1,422 |

## Why 200 collapse

The load begins with about 1,800 logins, as pools fill. Those make requests late, each late request starts three more logins, and so the storm feeds itself.
In a profile, 35% of the machine was the servers' time in the kernel, where mapping and unmapping pages led. The first guess, that the drill's one process was starved, was only a part: cores of its own did not end the storm.

Filling the pools before the start would hide the trigger, and a lost cell would bring it back, so the clients were left as they are.

## The drill with gateways

`drills/postgres-fleet.yaml` sends clients through gateways, so that they do not search. Its rows have 1,900 bytes, since the server compresses a larger one of the drill's to almost nothing.
A replica with 1 MiB of rows took 120 to 137 MB of disk after three promotions, because each timeline leaves a whole segment. A spare segment of 16 MB has gone since.
No run on several machines is worth making until one machine holds.

## The question for several machines

With gateways, 200 shards hold every promise on one machine of 32 cores. That has a tmpfs, loopback, and 20 writes a second for each shard.
It can't show whether a machine of 8 cores carries 94 servers and 1,875 writes a second on a real disk, with 2 ms between cells, or how soon
a cell returns from a real power cut. Eight such machines have that density, so they come first. Only 32 can show what 1,000 shards cost the agents and the global store.
