# Hundreds of PostgreSQL shards

The goal is 200 shards at 4,000 writes a second on 32 cores, through faults. Version 0.3 could not start 100. The sections are in the order of the work.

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

## What ended the collapse with gateways

These runs have 50 shards and 1,000 writes a second on eight cores of a busy machine, with 12 wrong settings a second in their second half. Each was made once.

**Gateways read their idle sessions too often.** Five readings a second for each shard and gateway meant one after nearly every request of a lightly used pool.
The clients' backends took 1.5 cores. With one budget for the whole gateway, spent on the sessions that have been idle longest, they took 0.8.
With that, a gateway's going ahead of the replicas, and a core for the clients, the median write fell from 713 ms to 18, and a repair's from 1,332 to 167. The last two were not tried alone.

The drill's own walk of the replicas' files took another 8% of such a machine. It is now ten times rarer.

## The storm of searches

Two faults were the drill's. Each waiting request polled for a primary by itself, and each search asked the lab for addresses. Requests with a limit of 10 s ended after 150.
One loop for each pool, and a list that is kept for a second, leave the clients as impatient, and make the storm worse: nearly every request then timed out.
Every login shared the processors, took over its client's 2 s, and was tried again.

| Build | The median write, once the first 16 s are over |
| --- | --- |
| rests for searches, as before; the slow clients | the storm never ended |
| a searcher is remembered, and always rests; the slow clients | 3 to 22 ms |
| remembered for a minute, as shipped; the quick clients | 10 s |
| the same, and a login that is given up counts as a search | 10 s |
| **a primary takes logins in turn, and a standby holds a caller that is back at once** | **5 to 19 ms, and the storm ended after 9 s** |

The rests failed because a port notices late that a client has left. So the caller's next login came before its last had been counted.
In the last row the machine counted as swamped at five threads for each of the lab's cores. Four of 168 faults could then not be made, since the tool's own second login was held. The long rest now takes two looks.

A trial login every 2 s, whenever any client's was under way, also fed the storm. It is now put off while others get in. That was not measured alone.

### What lost

Both are in experiments/logins.

- **A rate of logins for the whole machine**, booked by binding abstract sockets. The wait for a turn outlasted the pools' own logins, and their failures sent every request to search. The median write was 0.1 to 4 s throughout.
- **A pool's further logins wait for its first.** A cut-off cell's median outage was 2,898 ms with it, and 2,630 without.
- A short scheduler slice for the guard was tried only on a toy. Beside 20 busy processes for each core, a light sleeper woke within 14 ms either way. It is the hot shard that starves, since it needs more than a fair share.

## What a write costs

With 31 shards at 1,500 writes a second on eight cores and a real disk, a write took 1.9 ms in its three guards, 0.6 in its backend, 0.3 in the servers' other processes, and 0.25 in the gateway.
The guards woke 27 times for it. Their profile is flat: the followers' appends and syncs 14%, the scheduler and monitor 19%, the port's and gateway's loops 16%, serving fetches 12%.
So a write costs what it does because six processes wake with cold caches, and no one function is worth changing.

## The question for several machines

With gateways, 200 shards hold every promise on one machine of 32 cores. That has a tmpfs, loopback, and 20 writes a second for each shard.
It can't show whether a machine of 8 cores carries 94 servers and 1,875 writes a second on a real disk, with 2 ms between cells, or how soon
a cell returns from a real power cut. Eight such machines have that density, so they come first. Only 32 can show what 1,000 shards cost the agents and the global store.

## The whole drill

Each row is one run of `drills/postgres-fleet.yaml`, with gateways. Times are in ms. "Steal" is the hypervisor's mean share of all the machines, and of the worst.
On several machines, a power cut ended every program with no reset of its connections, but dropped no unsynced data: the file system that can do that was too small.

| Build | Shards, and machines | Offered; acknowledged | Wrong setting: median, p99 | Standby killed | Primary killed | Cut: slowest | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c9d304f` | 200 on one of 32 cores | 4,000; 3,977 | 36, 124 | 281 | 328 | 3,851 | passed |
| with logins' turns | the same | 4,000; 3,978 | 21, 49 | 180 | 207 | 2,949 | The promises held. Two failovers 1 s into the power cut were judged needless, and are not traced. |
| `8ef6ba6` | the same, of which five were withheld | 4,000 | | | | | The first storm lasted 30 s, 70 problems were logged, and it had not ended after 200 s. |
| `22e03e6` | 250 on 8 of 8 cores, with 20 MiB of rows | 15,000; 9,284 | 154, 888 | 1,309 | 1,436 | 6,999 | P1 broke for old primaries. P2 to P5 held. 14 drains before the start were judged needless. |
| `538e5a0` | 1,000 on 32, with 20 MiB | | | | | | Most machines' drills gave up at a failed write of the preload. Six disks of 24 GB filled. |
| `67c3461` | 1,000 on 32, with 1 MiB; steal 11%, 44% | 20,000; 18,596 | 83, 500 | 405 | 588 | 7,394 | P1 to P4 held. A drain interrupted the reading back of five shards, so P5 was not judged. Three drains were judged needless. |
| `dee62ff` | the same; steal 12%, 37% | 60,000; 34,455 | 177, 3,092 | 843 | 1,216 | 8,923 | P1 broke twice in 5,966 repairs. P2 to P5 held. There were 37 needless failovers. |

No run showed a lost write. In the run at 20,000, nine reports of a healthy shard that took no write came from clients inside the cut. The drill now leaves that time out.

With clients that search, 200 shards have passed once, at `13fb629`, with repairs of 11 s at the median. P1 broke in a run before that, and in one with logins' turns from which the hypervisor withheld three cores.
Another, with five withheld, ended while its clients connected. On a quiet machine at `2a784e4` the five promises held, but the storm never ended: 2,111 writes a second, a repair's median of 7.5 s,
and 20 problems, among them shards that were called healthy while a new client did not get in. So the turns are shown to end a storm only at a quarter of the size.

### What the misses are made of

- **Processors.** A write costs a machine over 3 ms in all, and the goal leaves it 4.3. The clients and the network's tunnels take about a fifth of each machine.
- **The hottest shards.** Each has 16 connections, and a write took 25 ms or more, so one carries 640 a second at best. The hottest is offered 2,500.
- **Logins.** A cut-off cell's shards had their new terms after 1.4 s at the median, and their first writes after 3.3. Between those come the promotion and 16 logins for each shard.
- **The disk.** An unclean start syncs the whole file system, which took up to 20 s beside 93 busy neighbours. Some kernels show that wait with the letter of an idle thread, so 16 servers were ended as stuck. That is fixed, and the sync remains.
  A replica with 22 MB of rows grew to about 200 MB of disk, from its two logs' segments, its cut tails and its copies.

## The thousand shards on the released code

Both runs are of `d368001a`, on 32 machines of 8 cores with a steal of 2 to 3%, and with 1 MiB of rows. Both passed: P1 to P5 held, with no needless failover. Their power cuts dropped no unsynced data.

| Offered; acknowledged | Wrong setting: median, p99 | Standby killed | Primary killed | Cut: slowest | Back from the power cut: slowest |
| --- | --- | --- | --- | --- | --- |
| 20,000; 19,688 | 37, 157 | 252 | 308 | 3,708 | 13,103 |
| 60,000; 49,971 | 82, 395 | 520 | 620 | 5,193 | 16,006 |

The machines lost a quarter of the time that the earlier ones had, so the gain can't be credited to the code. In the second run, agents drained machines from which the hypervisor was taking 30%.

| Median, in ms from the fault, at 20,000; 60,000 | Noticed | Changed or promoted | First write |
| --- | --- | --- | --- |
| wrong setting | 16; 33 | 17; 36 | 37; 82 |
| primary killed | 46; 79 | 78; 155 | 308; 620 |
| cell cut off | 1,180; 1,197 | 1,274; 1,316 | 2,462; 2,694 |

Three quarters of a killed primary's outage, and half of a cut's, come after the new term is announced: the server's own promotion, and the clients' logins on busy processors.
At 60,000 the replicas took 117 cores, the clients 15, the gateways 8 and the agents 2.

With 20 MiB of rows, four shards on one machine had 190 to 255 MB for each replica after the drill's faults: 45 of data, 113 of WAL segments from five timelines, and 81 of the guard's log.
Ninety-four of those do not fit a disk of 24 GB. That run failed for one needless term change, which came during the bootstrap, after the global store had not answered for 10 s on a shared disk.
