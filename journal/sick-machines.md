# Sick and overloaded machines

## The problem

On 32 machines, nearly all the repairs that broke P1 were on those that lost a fifth or more of their time to the hypervisor, and the fleet acknowledged far less of a rising load than plain servers did.
[The full-size runs](full-size-with-pools.md) have the figures. Nothing showed either on one machine.

## Taking a machine's time

| Option | Verdict |
| --- | --- |
| A real-time process on the host's cores | Not built. It needs root and cores for each host, and the kernel counts it as work. |
| A cgroup's quota or freezer | Not built. It changes the machine outside the lab. |
| **Stop and continue the host's processes** | Chosen. Bursts are random, with a mean of 50 ms, which was about a round trip to the worst real machine. |

No kernel counts that as stolen, so the lab keeps the total in a file, and the host adds it. Each burst wakes every sleeping thread, which a hypervisor does not.
Where hosts share cores, a robbed host reports less idle time than it has.

## What changed

- A machine that loses two fifths of its time is sick, though no commit is slow. In the first run, at a light load, nothing was drained, and the well machines' slowest repair went from 8 ms to 116.
- Followers are replaced off a machine that has been sick for a minute, four at a time for each agent. One that has been behind or under repair for 10 s goes at once, up to 16 at a time.
  They are placed as an operator's `replace` is. As a fault of each replica, the copy would have been retired whenever the emptier machine looked well. In one run of an idle simdb lab on one core, three of nine hosts lost 55%.
  Their 18 replicas were each copied once, evenly over the other six, within 100 s. One look of `status` meanwhile showed a shard down, which was not traced.
- [Restarts, stores, agents and hosts go further ahead](bugs/late-repair-on-full-processors.md).
- [Disks and links are judged more fairly](stalled-disks-at-a-start.md).

A follower that has kept a write waiting already becomes a spare. We tried keeping it one for 10 s (`experiments/spares/steady.patch`). Of 80 simulated bursts, 4 then held up a write, where 7 had, so it was left out.
Followers on a full machine take no larger batches than any spare, and ports refuse nothing early.

## Draining only what suffers

[On 32 machines](full-size-with-nodes.md), the first of those rules moved 94 to 377 primaries before each load, and about 130 after one. A starting or idle machine can lose two fifths of its time, and the others have room only then.

| Option | Verdict |
| --- | --- |
| Drop the rule | Not enough. A starting machine is busy, and so is sick from a fifth on. |
| Go by the time of commits | Not built. An idle primary's figure is old, and a write that waits in a socket for a stopped machine is not timed. |
| Bound a machine's count of primaries | Not built. Idle time bounds it already, and [placement](scatter.md) now spreads a drain. |
| **Move only a primary with a steady load of writes, off a machine whose work waits** | Chosen. The destination must also lose at most half as much. |

A drain begins about 5 s after its load does. [Reads now count too](bugs/drain-overloads-its-refuge.md).

## The runs

A model made these on four cores of a shared virtual machine, whose own hypervisor took up to 43% in some seconds. Each ran once. Times are the median and the slowest repair, in ms.
**P1 held in all, and no failover was needless. The well machines' slowest was not within twice the calm one** in any run whose calm phase was calm.

| Fleet; writes a second | Calm | Well machines | Sick machines | Verdict |
| --- | --- | --- | --- | --- |
| simdb; 400; before these changes | 2.6; 7.8 | 2.4; 116 | 2.3; 60 | passed |
| simdb; 10,000 | 5.5; 27 | 10; 80 | 14; 101 | passed |
| PostgreSQL, 10 shards; 200; before these changes, beside other work | 100; 3,729 | 64; 932 | 179; 1,002 | passed |
| PostgreSQL; 800, which was too much, beside a build | 373; 1,942 | 2,801; 11,763 | 5,124; 19,982 | passed |
| PostgreSQL; 500 | 31; 524 | 1,605; 7,092 | 1,311; 9,215 | failed |
| the same, with 90% taken, beside other work | 61; 313 | 201; 1,414 | 1,294; 6,091 | failed |
| the same, with three hosts on a core each, and half taken from one | 73; 4,116 | 361; 6,745 | 1,187; 7,633 | failed |

Each failure is that the lab could not log in to a standby in time, to break its setting.
With 90% taken, a primary stayed on a sick machine and lost writes to its clients' timeout, since no well machine had a tenth of its time idle.

## On 32 cores

`drills/postgres-sick-machines.yaml --size one-machine` gives ten hosts two cores each, and offers 6,000 writes a second. **It failed all four runs** on a machine that ran nothing else.

| Build | Needless failovers | Writes a second | Calm p99, ms | The well machines' p99 | Seconds that the processors waited for the hypervisor |
| --- | --- | --- | --- | --- | --- |
| `5e9a8553` | 37 | 5,308 | 8,580 | 3,868 | 59 |
| `5e9a8553` | 33 | 5,489 | 669 | 4,155 | 3 |
| `5e9a8553` | 28 | 3,131 | never | never | 227 |
| `89fb5eb1` | 48 | | | | 254 |

The first three broke P1, and its findings say that the replica did not answer the drill. Their replicas took 16 to 19 of the hosts' 20 cores before any theft. [A smaller form's failovers](bugs/starved-primary-is-called-silent.md) were traced.

## What the slow repairs wait for

A model that had not written the code ran the PostgreSQL drill again. Its ten hosts share three cores, since the clients have the fourth. So when those are full, no machine is well.

| Writes a second | Calm | Well machines | Sick machines | Verdict |
| --- | --- | --- | --- | --- |
| 500, with 1.2 to 1.5 of the four cores idle | 30; 135 | 34; 141 | 78; 451 | passed, and met its goal |
| 1,100, with 0.2 to 0.7 idle | 543; 2,140 | 1,035; 11,162 | 1,548; 12,668 | failed for a login |

In the second run the well machines' settings were changed within 1.9 s at p99, and their replicas followed again within 2 s. **The rest was the drill's proof**, which is a write and a reading of it from the standby.
Of the 37 repairs that took over 3 s, 19 last waited for that reading, 6 for the write, and 12 for a replica to give the right status within half a second.
The clients' p99 was 12 s and 614 writes had no known outcome, so the collapse that is described below had begun.

In a third run, on three cores, two replicas were made to print their stacks when a login had taken 2.5 s. Both had logins in `logins.Storm`, which holds one for up to 2.5 s on a swamped machine.
`cpu.Swamped` counts the threads of the whole machine, so other work on cores that the fleet can't use sets it off too. Both were in a primary's queue, so the lab's failed logins to standbys are not traced to it. Nothing was changed.

## Overload

`drills/overload.yaml` offers 12 shards 1,500, 3,000, 6,000 and 12,000 writes a second. These were acknowledged.

| Clients | 1,500 | 3,000 | 6,000 | 12,000 |
| --- | --- | --- | --- | --- |
| queue up to 4,096 requests for a shard, as by default | 1,531 | 2,383 | **355** | **66** |
| queue up to 128 | 1,625 | 2,321 | 2,524 | 2,705 |
| the same, with shorter steps | 1,489 | 2,421 | 2,678 | 2,007 |

The first run had a needless failover, and the third failed for a login as above. The first also shared its cores with an idle fleet, and lost half of some seconds to the hypervisor.

**The collapse begins in the clients.** Once their queue is 10 s long, each request gets its connection just as its time runs out. The driver then closes that connection, and the next request pays for a login.
The first run had about 3,000 writes of unknown outcome and as many new sessions, and the replicas spent as many cores on those as they had on 2,400 writes a second.
A port sees twelve connections with one request each, and so has no queue to refuse.

So the second row is a change to the clients, and **no gain of the product's**. The default is as it was. By inference, the full-size runs met the same collapse on their hot shards, and plain servers would too once their queues were as long. Neither was tried.
Cheaper logins would soften it. The shipped drill has the default clients, and so misses its goals.

## Purging a client's queue

Only refusals can shorten a queue that is in a client. `experiments/purge/gateway.patch` has a gateway recognise the collapse: three new sessions from one address are cancelled early and closed within 5 s.
It then paces that client's logins, refuses 256 requests at once with `53300`, and lets only half of its sessions work, for 2 s in every 4.

| Build, one run each | 1,500 | 3,000 | 6,000 | 12,000 |
| --- | --- | --- | --- | --- |
| without it; a build shared the cores in the last step | 1,704 | 2,537 | 2,060 | 18 |
| a first form, with refusals at the port and no pacing; up to 30% was stolen in the third step | 1,596 | 2,421 | 975 | 8 |
| the patch | 1,619 | 2,420 | 1,501 | 531 |

**It lost.** It keeps a fifth of the capacity at five times the load, and was worse at two and a half times.

- In the collapse, the oldest request has a few milliseconds left. Even a refusal from the port took longer than that, so each connection was still lost. Only those from the gateway got a client out.
- Each refusal is work for the client. The drill's clients then filled their one core, and the gateways took half of another. More cores for the clients were not tried.
- Before the first timeout, a pool with a queue looks like a batch job that sends one request after another, which must not be refused. So every client collapses once before it is recognised.
- By reading: once a client has been purged, one early cancel in each minute purges it again, though it may be well by then. A session that has sent `BEGIN` is never refused, so such clients gain nothing.

Most of the collapse's cost is in backends that start and end, which took two of the fleet's three cores. A cancelled or abandoned backend is not reused by a pool either. [Pacing those logins, with no refusals,](crowded-cores.md#overload) did better.
