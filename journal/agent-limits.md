# The agent's thresholds in version 0.4

[The architecture](../docs/architecture.md) explains how agents judge, choose and pace their repairs. This entry records the exact rules and numbers
that version 0.4 ended with, for whoever changes one.

## One judge and one planner

Both are pure functions. The **judge** (`internal/fault/judge.go`) gives a shard's outcome from any part of its evidence: whole, incomplete, outdated, kept out, slow,
stalled, joinable or leaderless. That decides how soon an agent looks, and whose turn comes first. `status`, routing and the planner all take its word on whether a shard serves.

The **planner** (`internal/repair/planner.go`) takes the evidence, the spec, the holds and the members that have been tried, and lists the next records, best first.
The term change commits the first that its answers allow, and `cellmend history` gives the reason for any but the plain choice.

| The planner puts first | Then |
| --- | --- |
| the team that the remedy asks for | if the shard is down and that has no write quorum: the team with every replacement that runs, or a new spec's |
| a record that can serve at once | one that needs a whole copy |
| a record that is worth a fence | fallbacks, for when the planned one fails after the fence |
| a write quorum whose members reach each other | any |
| the primary that the remedy keeps or names | the member with the lightest drawbacks |

The drawbacks, gravest first: being rebuilt, a database error, the likely cause of the fault, drained, held, tried in the last 30 s, in [another region](../docs/regions.md) than the old primary, perhaps behind, a logical slot missing, a sick machine, a want of processors, a
backlog, a slow disk. Among equals it is the primary that `apply` chose, if its cell is preferred, and then the preferred cells in order. A new shard has no use for the
lighter drawbacks, so a busy start changes no preference. A replica marked never to be promoted never is.

## Judging by progress

Under the faults that have a named cause stand some that need none. Each guard times its own syncs and commits, counts the bytes that it
moves, and has followers try the primary's database port. What a primary knows of itself travels with its log, so other cells can act when its own can't.

| Outcome | Ladder, cheapest first |
| --- | --- |
| a follower has work, and nothing moves for 2 s | mend; restart; after 15 s a replacement on another host |
| a follower's database can't serve a client | mend; restart; reseed, once the write quorum can spare it; a replacement |
| a replica keeps exiting, hanging or falling off the log, or its disk stays stalled or full | its own remedy; after 15 s with no progress, under whichever faults, a replacement, on up to three hosts |
| a write waits 2 s and nothing moves, or commits stay slow, or the primary's links lose packets, or no new client gets in | a term change to a member that would do better; else the report `not-serving` or `slow`, with the measurements |
| the followers that a primary needs stay unrepaired for 15 s | a term change that keeps the primary, whose announcement mends them |

A member **would do better** if its forecast is a quarter of the primary's or less. The forecast is its own sync time, or the k-th quickest
eligible follower's round trip and sync, whichever is longer. If the primary's own forecast is under an eighth of its commit time the cause is load, and nothing moves.
A bulk load lengthens round trips too. So a slow PostgreSQL primary under one holds its log back for a moment and times its idle links, and is moved only if that time alone would make commits slow.

A recovery, a copy or a fetch goes on for as long as it advances. A replacement is retired if the original is sound again before the swap, unless an operator
asked for it. Such a one is replaced in turn if it is lost.
A database that merely does not start, as after a mistyped setting, keeps its data and its place, and `cellmend explain` gives its error.

Each fault has its own count of attempts and its own back-off, so a remedy that succeeds leaves the next one nothing to wait out. A replica's age as faulty
runs on, whatever its fault is called meanwhile, until its database runs, it is proven and it has no fault. If its remedies kept failing, it must also have
run for 10 s, and shows as `recovering` until then. Agents count in their own memory, so one that restarts begins again.

## Scale

**Discovery.** An agent lists each store once and then watches it. A cell's agents divide its shards by
rendezvous hashing. The first for a shard repairs, and the second watches too.

**Takeover.** A replica's token shows each repair that reaches it. If none has for 0.1 s the second agent acts, and 0.1 s later it seizes
the lock. Each rival's attempt doubles those waits, so two can't duel. After 10 ms an agent that waits asks the one ahead of it whether it is at work:
one that is dead, is silent for 40 ms or has lost its store is passed over at once, and one that is getting through a queue is left its length, and 2 s more. A calm fleet sends no such requests.

**Memory.** Every agent knows every shard, so that it can route and take over with both stores down. It keeps those that it
does not watch compressed, at about 125 bytes each.

**Overload.** An agent has at most 32 questions open that may need a new connection, 64 inspections of shards that may be down, and 20 of shards that are only slow or lack a member. The rest queue before
their timeouts begin, so an agent that is short of CPU asks more slowly. A replica that its host reports as not running is not dialled.

**Convoys.** The tiers share no lock and no queue. A switchover waits for its target before it fences anything,
and a failover seizes its lock.

**A host's queue.** Starts, whole copies and bootstraps wait at the host, which sees what all agents ask of its machine. The wait counts toward no deadline and no
back-off. The repairs of shards that serve go first: their starts pass a new shard's, and no bootstrap begins while one of them waits.

| Work | At once on a machine | Limits |
| --- | --- | --- |
| a start | 4 for each processor, and at least 8 | It keeps its place for 1 s at most. A restart that kills does not queue. |
| a whole copy | 1 for each processor, and at least 4 | An agent runs 16 in all, [the least protected shards first](../docs/copies.md#order-and-limits). One that has waited for 10 s starts all the same. |
| a bootstrap | 4 for each processor, and at least 2 | It takes a place on each member's machine, for 30 s at most. It is begun again only after 15 s with no progress. |

A copy or a bootstrap goes ahead without a host that does not answer.

**A silent machine** gets one search at a time from each agent, which tries its host and one of its replicas, each in turn. When the host answers again, it is asked about
all of its replicas together, and all of their starts are sent at once. No start waits behind a search for another machine.

**Failovers are prepared.** Once a primary's port is closed, or 0.4 s into its silence, its followers connect to each other. After a death the first agent asks for the lock while it inspects the shard.
During a silence it connects to the followers, and tries the primary's host, the global store and the agents ahead of it. The fence tells waiting clients which replica to connect to.

**Reports.** Those who ask an agent for an overview at the same time share one, and it then rests for ten times as long as that took, up to 1 s. Its digest for other agents serves as long.

**Stampedes.** For a shard-wide fault the followers' cells go in hashed order, then the primary's, 200 ms apart.
When the global store returns from an outage of over 2 s, each agent admits its backlog as quickly as it completes, 32 at a time,
and the next in line waits up to 2 s. Each agent packs many shards into a few
transactions ([stores.md](../docs/stores.md)), and runs at most 4 elective term changes at once.
A replica that has been fenced holds its agents' watches for up to 0.5 s, and reports the outcome of the term change in place of each step.

**Agents that can't succeed stand back.** After two failed term changes, an agent leaves an abandoned term to the others for 1 s, and after more for 2 s.
A cell whose agents can't reach the global store asks the other cells' agents to give its replacements their places.

## Judging machines

Twice a second, an agent asks each host of its cell for the kernel's counts: the idle and stolen time of the processors that the host may use, the pressure
on processors and disks, and how late the host's own timer ran. It adds what the machine's replicas say of their commits, syncs and waits, and gives one verdict.
Agents pass their verdicts to the other cells. `cellmend status` and the dashboard list the machines that are not well, and the metric `cellmend_machines` counts them.

| Verdict | When | What follows |
| --- | --- | --- |
| **full** | Its processors have been idle for a tenth of the time or less, for 5 s; or it is starved, as below | It takes no primary from a sick machine, and loses none for its load |
| **sick** | For 5 s it has done far worse than the fleet's median machine. A hypervisor takes a fifth of its processors, and it is busy or slow for that, or two fifths, and its host's timer is 10 ms late; or it keeps stopping, and its commits are slow; or most of its replicas, three at least, take over 100 ms to sync | It is drained. It is called sick for 30 s more, and gets a primary only for want of a better member |
| **silent** | Its host does not answer | Nothing by itself, since its replicas may be well |
| **well** | Otherwise. A host of version 0.3 measures nothing, so its machine is well, but takes no primary from a drain | Each shard is [judged by its own progress](#judging-by-progress) |

A machine is **starved** as soon as it is that busy and its replicas suffer: two primaries are slow, most replicas have slowed their timers to half speed, or clients crowd one.
So is one whose processors are being taken, even before it is found sick. Its primaries are not moved as slow, unless one's own disk is far slower than its neighbours'.
One that stalls gets 10 s, and one that its followers can't reach 2 s more. It is the last choice among equals for a primary or a replacement.
While a fifth of its processors are being taken, a primary whose disk stalls gets 2 s more. So does one that is silent, if its host answers and its process still runs.
If most machines are as busy and their replicas do not suffer, load is not the cause, and after 5 s the machine is left to its shards' own tests.
The kernel counts pressure only for a whole machine, so a host that is confined to some processors goes without it.

**One slow disk, or the machine's.** Before a primary is moved for slow syncs, up to seven other replicas of its machine each time a sync. If most are about as slow, the primary
waits for the verdict, so a trouble that passes within 5 s moves nothing. A replica whose own syncs are slow probes its links, and a follower its disk, only every few seconds, so that probes add little to the trouble.
A primary whose disk is slow or stalled gets 2 s more if every other member's is slow too, or 1 s more if no client's write showed the stall. Such a wait outlasts its reason by up to 2 s.

**A drain** moves each primary by a planned switchover, under the fault `machine-sick`, to a member whose machine is well and has idle time. With no such member the primary stays.
If a hypervisor is the cause, that machine must lose at most half as much. Unless the disk is the cause, the primary must have had writes for 5 s, with no gap of 2 s.
Holds and modes stop it. A cell drains one machine at a time, in order of name, and the history sums each drain up in one entry, `machine-drained`. A primary that has left a sick
machine is not moved for another within ten minutes, since its own load may be the cause. Nothing moves back by itself.

**Each destination has a budget** for the primaries of shards that serve, whether they move as slow, for a sick machine or for an operator's drain. An agent sends it
at least four a second, and more the more idle time it has.

A verdict decides only when to try. A primary that is dead or frozen is replaced as soon on a full machine as on any other, and a lost replica is replaced in a full cell too.

## Short of processors

| Rule | How |
| --- | --- |
| Timers slow down with the machine | A replica reads its own mean wait for a processor. Each 10 ms beyond the first adds a second of slack to its timers, up to 15 s, and its heartbeats and probes slow in proportion. Agents wait as much longer for it, and from 1 s report `short-of-processors`. |
| Slow is not dead | Before a kill or a failover for silence, the agent asks the replica's host for the kernel's counts. Time spent waiting for a processor is not silence, for up to 15 s, or 5 s more for a primary if some follower's machine has idle time. Those grow with the slack of its neighbours or its followers. A stopped process is excused nothing. |
| Finish before starting more | Mends, replacements, first starts and failovers each come in through a window of 4 to 256. A repair that is on time adds a place. One that takes over 1 s for want of processors halves them. |
| Waits stretch with the delay | An agent times its cell's answers. Turns, seizures, a fault's patience and a change's timeouts grow with that, by up to 8 s. A host that falls silent in a shortage gets up to 15 s before its replicas are replaced. |
| Routine questions give way | Things that have long been as they are share 100 questions a second. While repairs queue, those and the watches are four times rarer. |
| Control goes first | Stores, agents and hosts have [about nine times a replica's weight](../docs/deploy.md#scheduling-weights). |

Stores and agents do not slow down so. They need enough of the processors to keep their leases.

## Doing no harm

| Rule | Limit |
| --- | --- |
| A primary is deposed on its followers' word, its host's or its own, never because an agent can't reach it | a refused redial, or silence or a stalled sync for 1.05 s ([`failover-after`](../docs/configuration.md#choosing-failover-after)) |
| Their word has an age | each tries the primary once more, on a new connection, within 0.4 s of the inspection that leads to the fence |
| A watcher that was itself paused discards what it suspected | a timer 250 ms late (500 ms in an agent) |
| A follower is killed only while its host answers, and after about as long as a restart would take | a second for each 64 MiB, up to 15 s; at least 1 s, or 5 s if its primary still hears it |
| A lost host's replicas are replaced after a delay | 6 s of silence, once its lease has run out or their primaries miss them too; then the group's own setting, or 14 s more for over 64 MiB. The slack that the replica last reported is added, up to 15 s in all, unless its ports are closed |
| A failing repair backs off, is shown as stuck, and escalates | from the 3rd attempt, up to 10 s; stuck at the 8th |
| After a streak of term changes, the next cools down | after the 3rd within a minute of the last: 1 s, doubling to 10 s |
| Killing, discarding data or replacing a failing replica starts small | 4 replicas for each agent; each that comes back healthy makes room for two |
| A lost rack can't fill its cell's other hosts | a host takes no automatic replacement once it has twice the cell's mean, and 16 more; nor any of a silent host's replicas within 6 s of its own return |
| Only failures of those use up a budget, once for each replica | a tenth of the cell's replicas a minute, at least 16; past that, one replica at a time |

A cool-down delays a drain, a new cohort or policy, and the cure of a primary that runs with a bad disk, a wrong setting or too few
proven followers. Such a shard may take no writes meanwhile. It never delays the failover of one that is dead, silent, cut off or not
leading. That ends a streak, as does an operator's change that succeeds. Curing an abandoned term never waits either, but adds to the streak.

A hold on a follower stops its own repairs and makes it the last choice for primary. A term change of its shard
still fences and reattaches it; hold the shard or its primary to stop that too. A mode does not stop what an
operator has ordered: a first start, bootstrap, an applied cohort or policy, a `replace` or a move, and a drain. That takes in
the repairs that ready a replica which is to join, its swap, and the retirement of the one that leaves. Under `observe-only` the agent first asks the rest
of the cohort, in case the replica has joined in a term that the stores have forgotten. If too few answer to rule that out, the repair waits.

A swap or an applied change waits while it would make a serving shard need a place that is drained. An observer that works is retired only once its replacement has caught up.

When an agent dies, its failovers pass to the next in line within 0.1 s, or within 1.5 s if it had already fenced.
