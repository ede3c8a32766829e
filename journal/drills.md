# Drills and their checker

All figures here are from a 32-core virtual machine that other work kept at a load average of 60 to 700, unless they say otherwise.
They compare designs; they are not the product's figures.

## Reading back every write, in bounded memory

Three ways to see each acknowledged write again were weighed before any was built.

| Way | Why not, or why |
| --- | --- |
| A new key for each write | Simple, but the database and the checker both grow with the run, and a long run is meant to show flat memory |
| Zipf keys, all searched by Porcupine | An overwritten value can't be read back, and in a 2 s outage an open-loop load piles hundreds of overlapping operations on a hot key |
| Three families of keys | Chosen |

Counters return their sum, so each acknowledgement is its own witness, and a counter needs only its highest sum and the gaps below
it. Comparing the final sum with the count would not do: a lost increment and an applied unknown one cancel. Values live in a ring,
and each is read before its slot is used again. Registers get 5% of the writes, with at most 4 operations overlapping, and after 32
the load lets one run alone. The value at that one is the same in every linearization, so the search restarts there. A write of
unknown outcome joins a window only if a read returned it.

What this can't see is a register's write that is replaced before any read. A test drops one write in each of 40 runs, and requires
that 36 are caught.

Judging operations took 0.15 s for 10,000, 19 s for a million and 102 s for ten million at a load average of about 250, and 3.3 s
for the million at about 80 (`go test ./internal/lab/check -bench Ops`). About half of it is look-ups in the map of keys, which has
900,000 entries in that benchmark. Each machine judges its own operations, so it was left at that. A whole `drill check`
took 0.11 s and 34 MB for a one-minute run, 1.6 s and 47 MB for a 30-minute one, and 2.0 s and 137 MB for the merged histories of
12,000 replicas on 96 machines.

## Judging terms in any order

Audit trails are read every 2 s, and a watch on a cut-off store catches up late, so the evidence about one term arrives in any
order. Sorting would need the whole history. The checker keeps a few facts for each term (who reserved it, what was committed, the
earliest time it was surely committed, the latest follow), and judges a term when it is 128 terms old or the run ends. The same
property lets histories from many machines be merged by time with nothing more.

A wrong first version called P4 broken when the history with the store's revisions was missing, since no act matched a revision.
Such acts now count only if the revisions were read to the end.

## Many machines with no coordinator

Every machine draws the same choices from the seed. Choices that depend on a replica's role could differ, because a machine that
looks 300 ms late sees the next primary and kills that too. So the seed only shares a count out among machines, and each fills its
part from its own replicas. The price is a few skipped faults when machines have few replicas: 11 in a run of `failover` with 5 on each.

Each shard's load comes from one machine. That keeps one connection to each primary, and makes P5 a local question. The drill's own
process cost 5.4 cores over 12 real machines at 41,000 writes a second, about 130 µs a write. In a local profile, a quarter of that
was the generator and its goroutine for each request, and most of the rest the client's socket calls and the scheduler. So the
blocking interface stayed, though the client has one with callbacks.

Three mistakes showed only with several machines:

- The first machine went on watching the store while others shut down, and reported 19 needless failovers at the end of the first
  real run. It now stops before any of them may leave.
- A machine that lost power took its record of the fault with it, so those failovers looked needless too. The first machine now
  records faults from outside.
- A probe for a destroyed machine's replica started before the fault landed, found it healthy, and reported a replacement in 17 ms.
  It now starts from the replica's last answer: 23 s.

At 120,000 packed replicas on 96 machines, each drill process grew from 0.6 GB to 9.5 GB as soon as a stream of faults began, and
wedged 17 machines. A step's candidates were cached on first use, but listing them took longer than the gap between faults, so each
fault that came meanwhile built its own list of the whole fleet, which slowed the first still more. A test measured 84 MB for each
fault at 60,000 replicas. Targets are now matched once, before the start, and a random pick costs only as much as it takes: under
10 KB a fault in that test.

## What the drills found

**A watch could skip a revision.** `chaos` seeds 15 and 20 failed P4: a record committed with no lock. All three members' databases
had the lock at revision 68; the watcher had delivered 67 and 69. When a member was given up, a `select` between handing over a
batch and the cancelled context could drop that batch, and then hand over the next, which was already buffered. Agents use the same
watcher. The first guess, a bug in etcd's catching up, was wrong.

**A healthy primary was deposed on old evidence.** In `chaos` seed 48 a second agent changed the term 0.2 s after bootstrap, because
"its host reports that it exited". That report was from before the replica's first start.

**Clients made a storm of their own.** With 3,000 shards down, a client redialled each old primary with a full TLS handshake for
every wait. That was 49% of the drill's CPU, with 27,000 goroutines queued on one mutex. The probes, in the same process, then
heard nothing within their 500 ms, and reported 1,475 replicas as unrepaired, though all had been restarted. Keeping the connection
took the process from 2.95 cores to 1.67. Probes now allow longer for an answer when thousands are open, and survey less often.

**The lab listed retired replicas**, which `operator` showed as a replica that never became healthy.

Of `chaos` seeds 2 to 51, those three failed and 47 passed. Later, seeds 101 to 124 all passed. One run of 30 minutes passed, with 11,189 faults and 1,019 failovers.
From its first minute to its last, private memory for each process went from 14.8 to 16.6 MB for agents, 6.6 to 7.3 for replicas,
and 53 to 52 for the drill; goroutines from 95 to 102 for each agent; and the disk from 518 to 613 MB. Store members did not stay
flat: 21 to 46 MB in the cells, and 27 to 40 MB in the global store. [footprint.md](footprint.md) has why.

## Does it fail when it should?

- Unit tests give each verdict a bad history, and cut or flip every seventh byte of a good one.
- On real processes, a test deletes one acknowledged key just before the read-back, and exactly one write is reported lost.
- With the polling baseline in place of the agents, `followers` breaks P1: none of 24 wrong settings was repaired.
- The first `agent-loss` drill could not fail: it expected repairs with no agent to be counted apart, which the schedule alone
  guarantees. It now requires that their clocks ran after the agents came back.
- Two measurements flattered the product. On 2 cores the agents wrote to the returning store before the drill's probe did, so 25 of
  48 deferred failovers ended before "the first write" and went uncounted; the clock now starts at the earliest fence too. And a disk
  emptied under a running replica was "repaired" in 18 ms, before the replica had noticed; it must now be healthy under a new boot id.

The file's decoder was fuzzed for 105,000 inputs with no failure. Of 56 variants of two drills, saved as people save files, 43 read
the same, and 13 were refused with their line.

## An injection that fails

A stream picks again when other trouble defeats an injection. At first that made the checker looser in three ways. A `set` that landed, and then lost
its session to a term change, had no probe. A void fault's harm still explained a failover. And the counts were off: a label kept a void instant fault,
and a void that had never been announced was subtracted from the rest.

Now no doubt favours the product: a fault that may have landed is probed, and one that may not have excuses nothing. Taking the harm back at the void would not do,
since a commit is judged after 1 s and a `set` can take 5 s to fail. Judging commits later would let later faults excuse them. So the checker reads each history's
events twice, first for the voids.

## The exceptions had never run

`exceptions` was written for three paths that no drill took: a failover that accepts data loss, and the clock's stops for an operator's
delay and for a large reseed. The first two worked. The third never stopped the clock: an emptied follower of a 160 MiB shard took no copy,
since the primary's log still went back to its first entry, and so it never reported a reseed. With enough data that would have been a false
breach of P1. The probe now also counts a replica that began empty and is streaming. The drill has both ways, an emptied disk and a corrupt one.

That was too wide. It took any damaged disk for an empty one, a torn tail too, and any open stream for a refill. So on a large shard a replica
that took nothing, or caught up and stayed unproven, was excused for ever. Now it must be emptied or new, and at each survey closer to where
the primary's log ended when the refill began.

The shipped drill loses nothing, so that P5 can hold in it. With two followers kept down for the 2 s before the other two members, the same
command lost 380 writes. The checker reported them, noted the waiver, and the waived replicas rejoined.

## The rules in full

This is the detail behind [the manual](../docs/drills.md), as of version 0.4.

### Floors

A floor is the least that one such repair could take on this machine. Before each run the bench times a sync (S) on the labs' disk, a round trip (R) and a
handshake (H) over loopback, and the start of `simdb` (P). A store's commit (C) is 2R + S. No floor includes a wait for a processor, so a mass event can't reach it.

| `floor` | Is | For |
| --- | --- | --- |
| `setting` | 2S + 4R | the status and the mend, one way each; the token's sync; the confirmation; the first fetch and its sync; the commit index |
| `restart` | P + H + 3S + 5R | the same through the host, which syncs the token too, and a new connection to the primary |
| `hang`, `replacement` | 1 s or 6 s, and `restart` | a pause can't be told from either sooner |
| `failover` | 2C + 3H + 5S + 10R | the term change, and the client's new connection |
| `silence`, `short-silence` | 1 s or 200 ms, and `failover` | the default and the least `failover-after` |
| `switchover` | C + 4S + 6R | the term change from its fence on |

A goal that is a multiple of another figure is shown as that multiple. `n` is the fewest samples behind a percentile.
Brackets say what stops a figure from counting, such as a broken promise, or a fault that could not be injected
("not run as written").

### The load

The load is open-loop: a request is sent when it is due, and its latency runs from then. A client waits 10 s at most. Half
of the writes increment counters, 45% write values, and 5% contend for a few registers.

### Targets and failed steps

A counted replica must be healthy, and one that is hit as a primary needs its whole cohort healthy, unless `overlap` is set. A
counted fault that loses data needs that too or, with `overlap`, that every member is proven and some other is not being rebuilt, which keeps a drill within what the promises assume. A step waits 15 s for
such targets and then fails the drill, as any fault does that can't be injected. A stream's first fault waits until the stream ends, and any other for 1 s. It is then counted in
`faults_skipped`, and the stream fails the drill only if it injects none. The message says why each candidate was unfit. If it can't inject into a replica that has just restarted or changed terms, or that has
fallen ill or been shut off by another fault and lets no client in, it counts that as skipped and picks again, for up to 15 s. Such a fault is in no other figure, and excuses no
failover. Unless no client was let in, it may have landed before it failed, so its repair is still held to P1.

With `may-fail`, a command that fails or a catch of no request does not fail the drill. With `amid-faults`, a `switchover` or `replace` must
succeed: if it fails within 5 s of another fault on its shard or on a host, agent, store or link, or while its shard is not whole, the step picks again
each second for up to 30 s, leaving out the attempts that were refused during the timeline for want of the global store. Any other failure fails the drill. Its pause is not timed.

A member that has lost its token, beside one that loses power, can leave a shard with no safe failover. After 5 s of that, the drill acts as the
operator: the shard must name just the lost members, and recover with a waiver of those. No acknowledged write may be lost.

### The summary in full

| Field | Meaning |
| --- | --- |
| passed, verdict | The verdict is passed, failed or inconclusive |
| promises.P1 to P5 | held, checked (events judged), violations, inconclusive, and the first findings with their evidence |
| writes | acknowledged, refused, unknown, failed (those two), unsent (due, but the clients were too far behind: give them more `--client-cores`), lost, per_second, latency, and untouched_percent: the share acknowledged on shards with no replica hit |
| wall.FAULT | count, unfinished, p50_ms, p99_ms and max_ms of every repair, in wall time |
| repairs.FAULT | The same for those whose clock never stopped |
| stopped.REASON | The same for those whose clock stopped, timing only while it ran. Its `wall` has all their time |
| outages.CAUSE | The same for write outages. after-store-returned has those that waited for the global store, from the earliest sign of a write to it: the drill's own, or a fence |
| failovers, needless_failovers | Changes of primary; term changes that no fault explains. One needless failover fails the drill |
| needless | `causes` counts them by the fault that the agent named. `machines` has, for each host that they left, the count, causes and times, and the drill's own measure of steal and stalls in the 10 s before each |
| moves_before_load | Changes of primary before the load began |
| faults_late, without_priority, problems_in_all | Wrong settings that needed a second login; agents, hosts and stores with no priority over replicas; and all problems, of which 20 are listed |
| sick_machine_moves | Moves for `machine-sick` that only stolen time explains. The drill reads each kernel itself: in the 10 s before the move, a hypervisor must have taken 15% of the old primary's processors for 3 s, and less of the new one's |
| stalled_disk_moves | Needless failovers for `primary-disk-stalled` that a real stall may explain. They were excused at first, but a review showed that this could hide a needless one, so they still fail the drill. The drill syncs a file on each machine's disk ten times a second: one sync must have taken a second on the old primary's, and none in the 10 s before on the new one's. |
| waivers | Term changes in which an operator accepted data loss |
| refusals.CODE | Changes that replicas and hosts turned down |
| stores.NAME | requests, records_read, lock_attempts and latency, counted by the store's own members |
| cost.KIND | cores, private_mb, and both for each 1,000 replicas held or watched, over the processes running at the end. A replica's include its database server's. |
| footprint.KIND | memory_mb, disk_mb and goroutines at up to 120 times (seconds), for each kind of process, the drill's own, and `all`. Each has points, peak, the medians of the run's middle and last thirds, and growth: last over middle |
| labels.LABEL | wall, repairs, stopped, outages, slowdowns, writes, stores and cost for the steps with that label, and acknowledged_per_second for a measured span |
| labels.LABEL.repair_stages, outage_stages | The time from the fault until it was `noticed` and `locked`, by the agent's account; until the replica was `changed` (its token durable, or a new primary promoted) and `following`, by its trail; and until the `first_write`. Across machines they are as good as the clocks |
| remedies.FAULT | Where the time went, step by step, by the agents' own account |

- A repair runs from the injection until the replica, asked directly, has the right settings, follows the serving primary, and
  has applied a write that the probe sent after the fault. It must then stay right for 500 ms, and be healthy at the drill's end.
  On simdb and PostgreSQL, a wrong setting's injection begins once the lab has connected to the replica.
- An outage runs from the injection to the acknowledgement of a write that the probe sent after it. A switchover's pause is the
  longest time between two acknowledgements to a client that writes without a break.
- A slowdown is timed when a labelled step adds 100 ms or more to a primary's writes. It ends when they take less than half of that, and stay so for a second.
- Times are rounded up, to 0.1 ms below 100 ms and to 1 ms above. A probe looks for its write every 0.1 ms at first, then polls at a hundredth of the time so far, and less often
  when thousands run at once, so a figure is an upper bound.
- A footprint's memory is resident and not backed by a file. Its disk is the space allocated to data, audit trails and logs, without the
  drill's history, which grows with the run.
- Below 1,000 samples, p99_ms is the maximum. Whatever is unfinished is infinitely slow, which JSON shows as null.

### On several machines

Each machine runs the same file with the same flags. Machines go to cells in equal blocks, with one host each.
With `--hosts-per-cell` below a block's size, the stores and agents get the machines that are left over, which then drive no load.
Do that when machines have only a core or two, and raise `--agents-per-cell`: 237 hosts and 8 agents suit 1,000 machines.

    cellmend drill prepare drills/failover.yaml --size full --dir prepared --machines m0,m1,...,m99
    # Copy bin/, drills/ and prepared/ to each machine. prepared/ holds the fleet's keys. On machine N:
    cellmend drill drills/failover.yaml --size full --prepared prepared --machine N --out history --work /data/drill
    # Gather each machine's history directory, and then:
    cellmend drill check gathered/*/history --report report.html

Each machine injects the faults that fall on its own processes, drives its share of the shards, and judges its own clients'
operations, which stay under `--work`. Its history has only events and that tally. The machines start once all are ready, or at
`--start-at`; they signal each other only through keys in the global store. They need ports 7000 to 16383, clocks within 100 ms
of each other, and root for partitions.

A count of replicas is shared out by the seed, and each machine fills its part from its own; what it can't fill is counted as
skipped. A set of replicas that was picked by role or count is known on each machine only as far as it fell there.

### Faults from outside

`--outside partition,power-loss,destroy`, given to every command, leaves those faults to you: a switch, a power strip, a cloud's
API. Their targets must be cells or machines. `drill prepare` prints when each is due and on which machines.

- Make each fault at its time or a few seconds later, never earlier. Another machine times it from when it lands, and fails the
  drill if the primaries and destroyed replicas that it should hit never stop answering.
- Machines that will be taken down drive no load. The first machine is never one of them.
- When the power is back, run the same command on that machine, with `--out` and `--work` as they were. It rejoins the run.
- A machine's last 2 s of audit trail before it goes down can be missing, which the summary notes. Keep `--out` where it
  survives: a missing history makes the run inconclusive.

## Every shipped drill, for 0.4

All but `mysql-chaos` and `mysql-outage`, which [have their own runs](mysql-finishing.md), ran once at the small size, most on `92c9a090`, beside much other work. Three failed: `caution`, `sick-primary` and `thin-link`.
`mysql-fleet` first ran with no `mysqld` on its path, and passed with one. The first two of the three passed twice since, the second time on `fb6d217b`. Their failures were not traced.

`thin-link` has failed two runs of three, both while its link dropped large packets. In the first, a slowdown had no measured end. In the second, on `fb6d217b`, a repair for `member-hung` was followed by a
new term for a primary that had restarted. No promise broke. It was [traced later](bugs/agent-on-a-bad-link-restarts-sound-members.md).
