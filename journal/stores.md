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
