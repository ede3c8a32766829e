# Regions, and losing one

## The problem

An operator put two observers in a fourth cell, lost the other three, and could not promote them: under `cross-cell` no record with both in one cell has a write quorum, and the waiver ignored the new spec.
The way out was `policy: any` from the start, and one `failover --accept-data-loss` for each shard.

Reading that path showed a worse fault. A region that is only cut off keeps its global store. If anyone reopens that store after the site has restored its own, its epoch is the later one,
since epochs come from the clock. Its records then outrank the site's, and the site's acknowledged writes are cut. The mutant `era` is that design, and loses writes in 9 of 30 seeds that lose a region.

## Making the promoted history win

| Option | Why not, or why |
| --- | --- |
| A history number beside the term | Tokens, records, positions, votes, store ranks, hosts' promises and three engines' logs all compare terms. Each would need the second number, and one that was missed would be a loss. |
| Leap the epoch far ahead | It only buys time against the other side's clock. Past the clock's range, a backup that is restored twice gets one epoch twice. |
| **An era in the term's high bits** | Every comparison is right as it stands. Epochs never used the top two bits, so terms from 2^62 on are laid out anew: era, 30 bits of epoch, 22 of count. It costs a limit of 1,024 promotions. |

The first two were rejected on paper. The era is the store's, and not each shard's, since a cell's memory of the store and the revisions of specs are ranked by epoch too.

My first plan was to begin an era by a reopening. That would have exposed every other shard while a region was down, and stopped the failovers of those whose quorum spans regions. So an era keeps the epoch's number, and exposes nothing.

Each run of the command begins an era. Reusing one looked safe until I followed a second loss: the lost region can restore a backup from the era that is already in use, and win by its clock.

## Telling a store that was left behind

Rule 6 has an agent reopen a store that lacks a record. With two stores, each side would do that for ever. An agent now refuses a store that has missed an era.

At first any record of a later era had it mark the store for good. The simulation condemned the fleet's only store in 1 of the first 100 seeds: it had been emptied, and opened in era 0 by an agent that had missed the promotion.
Now a record only has the agent refuse it. The mark takes evidence that the era's store is at other addresses.

## One commit, and nothing else

A promotion could rewrite the spec and the registrations, as `apply` does. That is three writes in two tiers, some to hosts that are gone, and the next routine `apply` would have moved the shard back unasked.
The record carries the site and the home cohort instead, and everything else stays. So a killed command leaves nothing half done, and moving back needs no file.

## Fencing

Nothing in a whole region has a reason to call its observers. I built both ways of telling it, and each is needed:

| Without | Seeds of 30 in which the old region still led, or used its store, 8 s after its return |
| --- | --- |
| the site's agents showing the record to the old members | 5; the scripted case is a region that returns without its agents |
| agents asking other regions for the era | 2; the scripted case is a region that has replaced its members |

## Keeping the lost writes

| Option | |
| --- | --- |
| Cut the tail into a side file, and rewind | It is the cheapest. But for PostgreSQL the file is WAL, from which nobody can read a payment, and a replica that falls back on a whole copy loses it. |
| Replace the replica | It needs a spare host, and a term change cannot name the new one. |
| **The host moves the data aside, and the replica starts empty** | One rename, for every engine, and the operator gets a database to query. |

The price is twice the disk for each replica that went past the fork. One that did not goes on from its own data. At first the price was also a whole copy over the long link.
The copy now takes the blocks that match from the data that was set aside. In one run of each, on nearly empty databases:

| Engine | Size of the copy | Received |
| --- | --- | --- |
| PostgreSQL | 40.5 MB | 0.86 MB |
| MySQL | 76.9 MB | 2.5 MB, against 29.5 MB for a first copy |

## What the operator is shown

The first version showed `loses nothing` from the survey, and then promoted under a full waiver. If the old primary fell silent in between, that line was false. Such a promotion now needs a true cover at the fence.

## Speed

The goal was 100 shards in 10 s. The plain waiver waits for each lost cell's store and each lost member, for every shard. The command instead asks no lost store, waits a second for lost hosts once,
asks only the replicas that it showed, and keeps 64 term changes in flight, which the agent packs into few transactions. I did not time these apart.

`cellmend drill drills/region-loss.yaml --packed --shards 100 --rate 300`, with 612 simdb replicas on 3 cores, and seeds 1 to 3:

| | | | |
| --- | --- | --- | --- |
| from the command to the last commit | 1.1 s | 1.7 s | 1.3 s |
| to the last shard's first write | 1.7 s | 2.1 s | 2.2 s |
| moving all of them back | 9.6 s | 14.1 s | 14.2 s |

With the region cut off and not switched off, the last commit came after 2.5 s, in one run. That run broke P5, rightly: the drill's probe could still reach the old region, as a client would that the operator had overlooked.
On the one shard that I looked at, all seven of the probe's writes there were in the data that was set aside.

## A fault that regions showed elsewhere

With their primaries' region off, 30 hung followers were not all restarted within 30 s. Each came back parked, which the repair budget took for a failure of the restart. A replica that lacks only a primary now counts as having come through.

## Details in version 0.4

**Fencing.** Each second, every agent asks an agent of each other region for the era, and takes that agent's records if it is later. The site's agents also show the record to the old members. No promise rests on how soon either arrives:
P3 and P5 do not hold in the lost region until then, which is why the operator attests that it is closed.

**Moving back** is an elective term change with a full cover, so it loses nothing. Until then the record names the site and the home cohort, whose members keep their places as observers, and agents carry out no spec that has a member outside the site.

When a lost region returns:

- Its primaries stop, whatever terms they have reached meanwhile, and its replicas follow the site's as observers.
- A global store that it still has is refused from then on, by agents and by commands. `cellmend status` names the agents that use it. Stop that store, and restart those agents with the present `cellmend.yaml`.
  Until then they repair replicas, but make no failover, for shards that were not promoted either.
- A replica whose log has entries that the site lacks gets the fault `abandoned-log`. Its host moves its whole data to `retired/NAME-abandoned-TIME`, and it takes a new copy. On PostgreSQL and MySQL that fetches only the blocks that differ, but the disk needs room for both until you delete the first.
  Any other replica goes on from its own data.
- A replica that the region placed by itself meanwhile is retired, to `retired/NAME-TIME`. If that leaves a cell short, `apply` places another.

## A hundred PostgreSQL shards

In one run on 32 cores, the command promoted 90 shards and asked to be run again, and the last write came after 24 s. Its logs were not kept, and no later run repeated the first part. Reading showed three ways for it to happen:

- Each shard had three tries, with no pause between them.
- A shard whose busy replicas missed the survey was stranded for the whole run.
- A promotion that was committed was [reported as failed](bugs/promoted-shard-reported-as-failed.md) if its primary was slow to answer.

The command now surveys again after any failure, and goes on until 10 s pass with no shard promoted. A retry keeps the waiver that the operator saw, since a fresh one could give up the log of a replica that is only busy.
A stranded shard that becomes promotable is shown, and agreed to, first. The run keeps its one era.

**The time was the clients'.** With 16 shards on 5 cores, the records were committed within about a second. The drill's six clients log in to every replica in a loop, all from one process, which the kernel weighs like one backend.
Its 2 s timeouts took up to 5 s to fire. So the figure needs `--client-cores`, as the stampede's does.

`cellmend drill drills/postgres-region-loss.yaml --size one-machine --client-cores N`, on 32 quiet cores. Each row is one run, which was ended after 26 s and so not judged. Times are from the command.

| Promotions at once | N | Last commit | Last shard's first write |
| --- | --- | --- | --- |
| 64, as before | 4 | 1.3 s | 7.7 s |
| 256 | 4 | 0.4 s | 7.0 s |
| 256 | 8 | 0.6 s | 6.6 s |

The old build with no cores for the clients gave no result in 85 s. Two more runs right after it gave none either, perhaps because its processes were still there.
On 5 shared cores, the region's return and the move back broke P1, amid the same clients' searches.
