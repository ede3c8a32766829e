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
  They are placed as an operator's `replace` is. As a fault of each replica, the copy would have been retired whenever the emptier machine looked well. Only the simulation has shown this.
- [Restarts, stores, agents and hosts go further ahead](bugs/late-repair-on-full-processors.md).
- [Disks and links are judged more fairly](stalled-disks-at-a-start.md).

A follower that has kept a write waiting already becomes a spare. We tried keeping it one for 10 s (`experiments/spares/steady.patch`). Of 80 simulated bursts, 4 then held up a write, where 7 had, so it was left out.
Followers on a full machine take no larger batches than any spare, and ports refuse nothing early.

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

Each failure is that the lab could not log in to a standby in time, to break its setting. The size `one-machine`, which gives ten hosts two cores each, has not been run.
With 90% taken, a primary stayed on a sick machine and lost writes to its clients' timeout, since no well machine had a tenth of its time idle.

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
Cheaper logins would soften it.
