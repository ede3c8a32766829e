# The stores

Figures are from one 32-core virtual machine that other jobs were using too, so each gives its load.

## etcd's gRPC API, not its client library

The driver has to leave a frozen or cut-off member, notice a hung watch, and never repeat a write. Those are
the client library's balancer, watch resumption and retries, all to be turned off. So it uses the gRPC stubs and one
member at a time; the library was not built against, so there is no comparison. After any failure it races new
connections to all members, again every 150 ms while a call waits. A cap on gRPC's reconnect delay would not do after a
silent partition, since the old connection is then in TCP's own back-off.

In an isolated lab, 8 agents found the global store up 11 to 151 ms after a 5 s partition healed, and 1 to 70 ms
after a 15 s one.

**Bug.** A watch could skip a revision. In the `chaos` drill, seeds 15 and 20, the checker's watch missed a lock that all three members had: in one,
it went from revision 67 to 69. Once its member was given up, the watch could drop one batch and
still deliver the next from gRPC's buffer; the reader then resumed past the hole. Agents' watches had the same flaw. The conformance
test never ends a watch with responses in flight. `TestWatchThatIsEndingSkipsNoRevision` does.

## Members that waited out TCP's back-off

In a lab across eight network namespaces, agents still had no global store 3 s after a partition ended. The guess was
that the agents stayed on their old connections. The figures above ruled that out: it happened only when the members were
cut off from each other. After 16 s with no quorum, the agents found the store up **11.8 s** after the heal. That fits
TCP's retransmission at about 26 s. etcd means its streams to have a 5 s read timeout, but in 3.7.4 sets it through
`Transport.Dial`, which `net/http` ignores because `DialContext` is set too.

The dialer takes no options, so a member finds its peer sockets in `/proc/self/fd` and sets `TCP_USER_TIMEOUT` to 2 s.
The same partition then took **0.3 s**, and a 7 s one 0.5 to 0.6 s. An external etcd does not have this.

`cellmend store` builds etcd's server directly because its `embed` package skips loopback addresses when it binds
peer connections, and can't tell roles apart by method.

## A lock whose request timed out

A lock request with an unknown outcome can apply after the release that was meant to clean it up. The lock would
then stay for ever, under a live lease. Revoking the lease would cure that, and would also end every other repair of
that agent. Instead, the clean-up raises the counter to the number that was asked for. The request is conditional on the
counter, so it can then never apply. It costs one unused term or seq. The simulated store applies a third of lost
requests seconds late to test this.

**Bug.** Simulation seed 13945: a store takes 700 ms a call, and drops out for 1 s in every 3.5. No agent got a reservation in 28 s. After each
blip an agent renewed, probed, cleaned up, guessed the counter wrongly and guessed again: five round trips, where three fit. Now the renewal and the probe go together,
and a lock request is first sent again as it was, under a condition that recognises its own lock. The clean-up follows only if that does not take it.

A commit of unknown outcome is sent again unchanged. Either it commits, or its conditions have failed for good and the
record that it reads back says which way the first went.

## One round trip for a lock

etcd can compare but not add, so the client has to guess the counter. For a shard, the guess is the higher of the record's
term and the highest promise. For a replica, the seq that it reports is a poor guess, since every term change resets
it to 0. The store's revision rises with every lock, so the agent asks for one above that.

Ranks come first in a value, in fixed-width hex, so "only if newer" is one comparison in the store.

## Fewer writes for each repair

On machines short of CPU, a cell's store saw 2.2 writes for each repair, and the lock was three quarters of a repair's time.
Releases and history now ride in the next lock request, or go together after 100 ms, and an agent takes over a lock that it
has just released. In the simulation, 200 repairs in a row take at most 210 writes.

Probes went from a write every 500 ms to a read each second with a write every 3 s, watch progress from 1 s to 2 s, and
etcd's database sync from 100 ms to 1 s. In two idle labs side by side for 20 s (load above 100), 15 members went from
0.43 to 0.32 cores, and 8 agents from 0.095 to 0.068. Raft's tick stays at 100 ms: with half as many ticks in an election timeout,
split votes would be about twice as likely, and a lost cell has 5 s in all.

## A start reads each record once

The cell's store holds a mirror, so listing both stores would read everything twice. An agent that finds nothing left to
copy either way writes the global revision beside the mirror, and a starting agent watches from there.
`go test ./internal/store/etcd -run XXX -bench AgentStart -benchtime 1x`, one run at a load of about 200:

| Shards | Start | Keys read for each shard (record and spec) | Heap for each shard |
| --- | --- | --- | --- |
| 3,600 | 0.20 s | 2.01 | 2.1 kB |
| 36,000 | 1.17 s | 2.00 | 2.0 kB |

That heap was too much; [directory.md](directory.md) has what became of it.

**Bug.** The first version never wrote that memory: an empty one has epoch 0, and was taken for a rival store of the same
epoch. Counterexample: commit, back up, commit, rewind the global store, restart the agent. It took the rewound store for
sound, revived lock included. `TestStoreThatWentBackwardIsReopenedAndCaughtUp` found it, and so did the count of keys in a start:
12,019 for 3,000 shards.

## Restoring seals, and the first agent reopens

Every member must restore to the same bytes, so `restore` can't choose an epoch from the clock or from the cells. It drops the
locks and writes a mark that no transaction accepts. The agent that reopens it knows more than the backup does.

"One above the highest seen" is not enough when one backup is restored twice and the second reopening is by a cell
that never saw the first: both get the same epoch. So an epoch is also at least the seconds since 2026. The clock only ever raises
it. The price is terms above 2^53, which must not pass through a float.

**Bug.** Seed 243 of `TestChaos`: one backup is restored at 27.36 s and again at 27.51 s. Two agents each reopen it, in the same
second, so with the same epoch, and term 1 of that epoch is reserved twice before the first agent notices. Replicas would refuse the
second holder's token, but a term should never have two. A reopening now waits out the second that it takes as its epoch, which
costs half a second on average.

**Bug.** That was not enough: seed 4948. Two agents choose second 19. One reopens the store, which is restored again, and the other, running
late, sends its transaction at 21.2 s. Its condition holds, since both restores leave the same sealed mark. Checking the clock again
after the wait had only narrowed the gap. A reopening now writes a key before it reads the clock, and requires that key.
With clocks that disagree it can still happen, and the replicas are then the only guard.
`go test ./internal/store -run Chaos -seeds 20000` now passes.

Members restored from a snapshot get a cluster id made from its checksum. With the founding id, a member that was left
empty would found the same cluster again, and its log would seem to match theirs.

## A member with an empty disk

etcd refuses to start a member again from nothing only if it can reach a peer that remembers it. A cellmend member waits for
all the others to say that it is new, or for one to say that it is not. The price is that a first start needs every member.
That left one window, at a store's founding, which [is closed too](bugs/founder-votes-twice.md).

## Stock etcd

The conformance test, a term change, a reopening, a snapshot and a compaction pass on 3.3.15, 3.4.16 (both conda-forge) and
3.4.23 (Debian), each as one member with mutual TLS. On 3.2.21 the test did not finish in 25 s; nested transactions came in 3.3.

## A format's version, outside the comparison

etcd compares whole values, and 0.1 put the version first. A version 2 value would have outranked every later version 1 value, so a mirror
would have kept a stale record for good. Any mend had to leave version 1's bytes alone, since 0.1 agents compare and decode them during an upgrade.

| Where the version could go | Verdict |
| --- | --- |
| a key of its own for the rank | 0.1 would not keep it in step |
| the byte after the rank, which 0.1 never checks | 0.1 would decode a later body as its own |
| the start of the body, after a zero byte | taken: no protobuf message begins so, so 0.1 reads the rank and refuses the body |

## An empty global store, and a lost hold

Two cautions in the manual were wrong results. `apply` took an emptied global store for new if no cell that answered remembered it, and a
term could then be reserved twice. It needs every cell's store for its plan anyway, so it now needs them for this too, and counts any registered replica
as evidence. An agent that started on a restored cell store could repair a held replica before it had heard the global store. The cell's memory
now names the mark under which it last had every hold, and under any other an agent waits for the global store. The first version wrote that only when the whole mirror agreed.
A busy mirror then never counted, and a start in a global outage took 1.5 s in place of 20 ms: `TestAgentStartedInAGlobalOutageWorksFromItsCell` showed it.

## What a reopening can't rule out

If one backup is restored twice and clocks disagree, two holders can reserve one term. They can't both commit it: a commit needs the mark that its lock
was taken under, and a fence of the replicas, which refuse a token that they have accepted from another holder. The second also asks nearly every replica first,
and a promise above the counter makes it reopen the store again. This is reasoning; no test covers the whole of it.

A store that is put back with other tools and not reopened goes unnoticed only if no agent or cell has a memory of it that it contradicts. Nothing is then left to compare it
with, until a replica shows a newer record or promise. The manual therefore has `store reopen` run first.

## The rules in version 0.4

A member keeps 5 to 10 minutes of old revisions, and has etcd's default quota of 2 GiB. It logs only etcd's
errors. Both ports need the fleet's certificates:

| Role | May use |
| --- | --- |
| operator | every store, with snapshots, alarms and membership |
| agent | keys, leases and watches in the global store and its own cell's. In another cell's it reads, and writes only holds. |
| host | its own cell's store, to keep a lease, read the mark and replicas' registrations, and read and write its own entries |
| store | its own store, on both ports |
| viewer, client | nothing |

A host's entries are the [keys](../internal/store/doc.go) with its name, and each replica that no other host has registered. It can also
give an empty store its first mark. It can't read or write a lock, a counter, a record, a spec or a hold. A second host of the same name is refused until the first one's lease has run out.

A restored member waits, and logs why, while it meets only members that have the data from before. Agents and hosts can stay running. `restore` refuses a damaged file, another store's file, and a directory that
already holds the member's data. It knows [another fleet of the same name](../docs/stores.md#when-every-store-and-agent-is-lost) by its certificate authority, so a backup
from before you replaced yours needs `--earlier-authority`. It drops every lock and seals the copy before putting it in place. Nothing
can be locked or committed in a sealed store, and the first agent to reach it reopens it.

With no backup, empty every member's directory and start them.

- **The global store** is reopened and refilled from the cells' mirrors. `apply` takes an empty one for new only if every cell's
  store answers, and none remembers a global store or lists a replica.
- **A cell's store** is refilled by hosts and agents, and loses its history. A host that is down is put back by an agent that
  remembers it. If the cell's agents all restarted too, its observers are unknown until it returns; the records name its other replicas.

`apply` writes a mode to each cell's store too, and names a cell that it missed. If a group's mode limits repairs, it then waits 4.5 s,
after which an agent that has not heard of the mode can begin no repair.

An agent that starts while its cell's store is down repairs no replica. It makes failovers once another cell's store has confirmed that the global store is the fleet's.

An agent that starts asks the global store. If that is down, or its own store has lost something, it also asks the other cells' stores. Before
it repairs a shard, it asks that shard's hosts: all of those in its own cell, and those in other cells until one has told it. It waits up to 2 s
for a host that is silent, and asks again before it has that host start anything. The newest version of each order wins.

| The agent finds | It then |
| --- | --- |
| a newer hold or spec on a host than in the stores | obeys it and writes it back. If the global store had it once, that is [reopened](../docs/stores.md#reopening) |
| a spec that no store has | obeys it until the next `apply` |
| no host with a copy, and no store but its own, which was restored or emptied | repairs nothing in that shard, and keeps asking. `cellmend faults` says that it waits for the holds and modes |

`apply` reads the hosts' specs too, so what it changes is newer than anything that the stores have lost. If every store and every host of a shard goes back to an image from before an order, nothing is left to show that it was given.

`apply` checks `--key-shards` against a sample of each shard's keys, for which it needs `password`, and refuses a count that would hide some. After any reopening, the first `apply` also creates
no shard while two or more hosts are down, since they could hold one that the stores have forgotten.

A store that has gone backward may have forgotten a record, or revived a lock whose holder still runs. Reopening
it drops every lock and moves it to a new *epoch*, the high 32 bits of every later term. The epoch is above any
that the store, the agent or its cell remembers. It is also at least the seconds since 2026, so a backup
that is restored twice gets two epochs; reopening waits for that second to end. Terms then print as `31882560:1`.

An agent also reopens a store by itself when it finds any of these:

- no mark, or another identity than the agent or its cell's store remembers;
- a revision below one that they have seen, or an older copy of the record, spec or hold that they, or the agent that wrote a host's orders, last saw written;
- a record that the store should have and does not, or a promise above its counter.

## How agents and hosts use a store

| | Agent | Host |
| --- | --- | --- |
| lease | 4 s, renewed each second | 8 s, renewed every 2 s |
| probe, which reads no key | each second; as a write if there has been none for 3 s | every 2 s |
| redial while the store is down | about every 150 ms | about every second |
| request timeout | 1.5 s, and up to 3 s for a distant store; up to 6 s while the member shows that it runs and has a leader | the same |

A client talks to one member. After a failure it dials them all, and takes the first that answers a linearizable
read. A watch asks for its progress every 2 s, and ends after 3.5 s of silence. It resumes where it was, and
lists again only if that revision has been compacted. A request that fails has the store probed at once, and holds up no other. A store counts as down from a probe that fails, or
its own refusal of writes or of the lease, to the next probe that succeeds. A silence of a second fails no request. A lock or a commit whose outcome is unknown is sent again for 3 s, without waiting for a probe.

A write takes three or four of the members' syncs. With syncs of 0.4 s a failover takes about 3 s. With syncs of 0.8 s, leases can't be renewed
in time, and failovers wait until the disks recover (the case `global-store-with-slow-syncs`). So keep the members off the disks of busy databases.

Each election renews every lease, so a lease can outlive its holder for as long as elections follow each other. A lock can be
seized from any holder, and no takeover waits for a lease.

A starting agent lists its cell's store, and follows the global store from the revision that the mirror had
reached, so it reads each record once. It keeps 2 requests of up to 32 shards in flight to the global store, and 4
of up to 48 replicas to its cell's. A replica lock's release and the repair's history entry ride in the next of
those, or go together after 100 ms. The mirror has one request of its own.

Of stock versions of etcd, 3.3.15 is the oldest that passed. 3.4.16 (conda-forge) and 3.4.23 (Debian 12) pass too, and
3.2.21 does not. `cellmend store` has 3.7.4. To try another:
`CELLMEND_TEST_ETCD=/path/to/etcd go test ./internal/store/etcd -run StockEtcd`.
