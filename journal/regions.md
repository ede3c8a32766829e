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

The price is a whole copy and twice the disk for each replica that went past the fork. One that did not goes on from its own data. A copy that reused the blocks of the data that was set aside would save most of the bytes; it is not built.
