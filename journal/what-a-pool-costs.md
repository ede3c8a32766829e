# What a pool costs, and what its benchmarks measured

## The problem

[At 200 shards](figures-with-gates-and-pools.md) a pool doubled a wrong setting's repair, and took 16.5 cores where no pool took 10.2. Writes were late long after a failover
of 10,000 clients, and [200,000 idle ones](full-size-with-pools.md) took 57 GB in the drill. A model traced these on four cores of a machine with a load of 90 to 350.
So small differences mean nothing, and nothing here has run at either of those sizes.

## The causes

| What was seen | Cause | Change |
| --- | --- | --- |
| The slow repair | The repair was not slower. The lab's `ALTER SYSTEM` went through the pool, which closed its backend, so the reload waited for a new process while the clock ran. Each step of a migration paid the same. | `ALTER SYSTEM` leaves nothing. After other DDL, the backend waits a quarter of a second for the same session, unless others are queued. |
| The cores | They were counted just after the load began. A second after their first logins, all lanes had every replica start four backends and read its code, which takes 10 to 30 ms. Clients stalled, and opened more connections. | A small lane keeps two backends warm, and a gateway opens ten such warm links a second. A lane of 32 sessions keeps four, one of 2,000 keeps eight, and neither waits. |
| | Each second, the first session to come back to a port ran four catalog queries. Each new login ran them too. | Answers last until a commit changes a shared catalog. See below. |
| | To bring a session back took two fifths of the guard's time. Nearly a third of that built a whole status, and checked the declared settings. | It does neither now. |
| The late writes | The case's clients are one Python process. Its garbage collector was timed at up to 1.48 s, in the seconds in which writes stalled. | The case turns it off. |
| The drill's memory | Each idle client had a pgx pool, with its caches and goroutine. | Each has a bare connection, and sends the same pings and statements. |

A gateway with a thousand small lanes now needs five minutes to warm them all. Until then, a failover costs such a lane one login.

## Why shared answers are exact

A login's questions are about the catalogs that all databases share, and each commit to those has invalidations, by which the server keeps its own caches.
No answer is shared from when the log has such a commit until a second after the server shows it. That is looked at for each answer, since a login may wait for a standby to catch up in between.
For a new login the guard first looks in the server's WAL buffers, since a commit that does not wait there is shown before the log has it.

Two things change with no commit. A password's expiry is part of the answer, and is compared with the clock. A reload is found by `pg_conf_load_time()`, which each new login still asks, and which reads no catalog.

## Figures

Twelve shards took 240 writes a second through three gateways. The builds took turns, and semicolons separate runs. Times are in ms.
The third runs of the second and last rows shared their cores with a compiler, and the unpooled one was overloaded by then.

| Build | Wrong setting: median | Replicas' cores: first 5 s | The next 4 s | Writes: p99 |
| --- | --- | --- | --- | --- |
| `1cc90d75`, pooled | 56; 61; 39 | 1.54; 2.05; 1.75 | 0.92; 1.00; 0.89 | 1,268; 2,258; 1,711 |
| all changes but the pace of warm links | 22; 28; 107 | 1.35; 1.38; 0.80 | 0.78; 0.82; 1.02 | 851; 632; 822 |
| all changes, one run | 25 | 1.48 | 0.80 | 143 |
| no pool | 31; 30; 3,523 | 0.95; 0.92; 1.82 | 0.73; 0.75; 4.21 | 23; 28; 3,097 |

Only the pace was timed by itself. Warming still costs a pool about half as much again in its first seconds.

With 3,000 idle clients, the drill took 518 MB before and 187 after, of which about 45 are not theirs. That is one run each. The gateways took 118 and 119 MB, and were not changed.
With 1,500 clients and their links, they had 28 MB of live heap, half of which was TLS's buffers and keys. Their time went to system calls, and none showed for idle clients.
An idle client's write costs three round trips to the port, for the attachment, the driver's ping and the write, which is the likely reason that gateways' time doubled at the full size.

In `many-connections --pool 16 --clients 10000`, with the collector off, the delayed writes had all ended after 650 with `1cc90d75` and 540 with the changes, in one run each. No write took a second.
With the collector on, two runs of a build in between took 1,250 and 2,740. In the first of those, the promotion ended 150 after the kill. **The goal of 300 is missed.**
The new primary shared two cores with the gateway and the other standby, and could take only a third more than the load, so the backlog drained slowly.

`cases/slow/pool-against-pgbouncer` gave these transactions a second, with 64 clients over 16 backends. PgBouncer 1.18 stood before the same port.

| | Reads | Reads, extended protocol | Simple updates |
| --- | --- | --- | --- |
| the pool | 9,805; 12,808; 14,842 | 14,349; 12,558; 7,837 | 1,853; 1,788; 1,360 |
| PgBouncer | 7,698; 10,403; 10,071 | 8,162; 9,926; 8,169 | 1,911; 1,523; 1,517 |

## What stands in the way without a pool

- A busy gateway's idle sessions outlast a failover only if each was surveyed. A larger budget would only move the limit. The cure is to judge their requests as the pool does, and to tell the gateway of each change of code.
- A warm backend must have the client's startup packet and password, so it helps only the first few of a crowd that each need their own.
- `many-connections` was tried once without a pool, on those four cores. Its 2,000 clients overloaded the shard before the kill, so it measured no failover.

## What the pool's exactness costs

The mends after `1cc90d75` had not been timed. A model ran pgbench with 64 clients over 16 backends, with the whole shard and pgbench on two cores of a crowded machine.
The builds took turns, for 4 s a run. One build's plain reads varied from 2,946 to 8,765 a second, so only large differences mean anything.

| Transactions a second | `1cc90d75` | `590aa022` | Now |
| --- | --- | --- | --- |
| reads | 6,339; 4,830; 3,815 | 4,495; 4,517; 5,186 | 4,071; 4,358; 3,998 |
| prepared reads | 8,517; 5,950; 5,413 | 7,391; 5,498; 7,046 | 7,604; 6,837; 3,995 |
| simple updates | 636; 474; 429 | 491; 555; 730 | 498; 586; 686 |
| prepared updates | 791; 520; 615 | 615; 626; 760 | 666; 624; 837 |
| prepared updates that fire a trigger | 1,390; 841; 1,213 | 1,425; 1,184; 1,285 | 1,382; 1,299; 1,369 |
| prepared reads of that table | 3,607; 2,438; 2,540 | 3,362; 2,931; 3,690 | **7,177; 5,709; 6,009** |
| prepared joins with a table that cascades to it | 2,667; 1,890; 2,146 | 2,181; 1,553; 2,172 | **5,146; 5,554; 6,592** |

So the mends' cost is within the noise. The worst cost was older. A request was judged by all that its names can reach, so each reader of a table with a trigger had its backend cleared in full.
With a cascade it also lost its plans, and with an `EXECUTE` in the trigger it was pinned. The graph now knows which routes only a write can take: triggers, defaults and cascades.
A request that has no word of a write, and reaches no function, leaves those out.

In other runs, the present build took turns with PgBouncer 1.18 before the same port. That version has no prepared statements.

| | Reads | Reads, extended protocol | Simple updates | Updates, extended protocol |
| --- | --- | --- | --- | --- |
| the pool | 8,765; 4,362; 2,946 | 5,374; 3,685; 3,585 | 644; 500; 696 | 539; 517; 522 |
| PgBouncer | 5,107; 3,274; 2,338 | 3,783; 2,767; 2,429 | 626; 484; 623 | 540; 522; 568 |

By perf, the guard took a quarter of the two cores for plain reads, and over half of that was system calls. A write that fires a trigger still costs the next client a full reset.

The collector of `many-connections` was reviewed. It is off for the clients of both sides, and no limit changed. Its pauses only held back the load, so the case is as strict.

One more run of that case, with 10,000 clients and everything on four crowded cores, had all served after 1,330 ms. The probe's own outage was 840 of those, and its p99 before the kill was 2 s.
So the run says little about the pool. In the 8 s after the kill, to judge returning sessions took a sixth of the time of the guards and the gateway, and system calls two fifths. Nothing was changed for it.
