# A term change's syncs

**A failover's record is written with no sync. That once cut the stampede from 19 s to 6, but [shows no gain in today's](#in-nodes-it-gains-nothing), which takes 8 s either way.** It was taken out once, and [the last section](#why-it-was-taken-out-and-what-let-it-back) says why.

## The problem

3,000 deferred failovers took 19 s on a disk and 3.7 s on a tmpfs. An outside study, by a model, counted 13 syncs of promises for each: every member saved the fence and then the record, each into two files.
Slow syncs then drew up to 27 probes of the disk.

## The options

| Option | Syncs before the first write | Verdict |
| --- | --- | --- |
| Keep the record only in memory | 6 | The host reads the replica's file before it lets a token kill, so it must see the record. |
| **Write the record with no sync** | 6 | Built. A killed process keeps it, and only a power cut takes it back. |
| Also keep one copy of the token | 4 | An emptied data disk or a lost promise directory could then lower the token. Not built. |
| One journal for a machine's promises | shared | Not built, since it needs a new format and a process that all replicas depend on. |

Only a record that moves the primary and changes nothing else goes unsynced. The list names the fields that may differ, so a new field makes the record synced.
To forget such a record is to have missed its announcement. The protocol has that argument.

## What the file needed

A promise file has two halves that are written in turn. After an unsynced write, the next would have gone over the only durable half, so it now goes over the unsynced one.
A new process can't know which half is durable, so it syncs the file as it opens it. That also closes an old gap, in which a writer was killed between its write and its sync. In return, the directory is synced only for a file that has been written once.

The first version let a new file's only half count as unsynced, and a power cut could then corrupt it. `TestNotesNeverCostASlotItsLastStoredValue` found that at once. It also fails without either of the two rules above.

## What it gains

`drills/stampede.yaml --size one-machine` ran on ext4 and 32 cores, with the builds in turn. The times are ms from the store's return until a shard takes writes.
`c7829000` also has the work of `de423988`, which did not touch these syncs.

| Build | Median | Slowest | Needless failovers |
| --- | --- | --- | --- |
| `8501e6a8` | 4,813; 7,210; 8,147 | 18,460; 19,391; 22,120 | 0; 0; 57 |
| `c7829000` | 3,466; 3,652; 3,094 | 6,205; 4,921; 6,004 | none |

The goal of 2,000 is missed, and is below what the release took on a tmpfs. What remains has not been profiled, and the syncs were not counted again. Packed replicas have since moved into [nodes](nodes.md), which these runs do not cover.

The mutant `unsynced-fence` leaves the token unsynced too. The simulation finds it breaking P2 in 416 of 1,500 seeds.

## In nodes it gains nothing

Once it was back, we ran the same drill again, on a quiet machine of 32 cores and its disk, with the builds in turn. Both pack their replicas into nodes. Every run passed, with no needless failover.

| Build | Median | Slowest |
| --- | --- | --- |
| `1cc90d75`, which syncs the record | 4,463; 3,303; 4,658 | 9,676; 7,906; 7,995 |
| `5e9a8553`, which does not | 4,826; 4,597; 4,338 | 8,827; 7,838; 7,623 |

So `1cc90d75` had already lost most of the 19 s, by some other change, and the syncs are no longer what the stampede waits for. The slowest repair of a replica during it was longer with the newer build: 5,770; 5,502; 4,240 against 5,067; 1,628; 3,690.
One more run, under `perf` and with much steal, took 15,323. It kept 20 to 28 cores busy for most of the drill, and not only during the stampede.
In the busiest 3 s after its midpoint, agents, stores and hosts had 52% of the samples, replicas 34% and the drill 13%. Waking threads and collecting garbage led the profile. **The limit is now the processors.**

We kept the change, since a failover still makes fewer syncs, and it closes the old gap in the promise file. What that gains on a slower disk is not measured.

## Why it was taken out, and what let it back

Three tests of the simulation failed with it, and passed without it. We had run the guard's tests and 600 seeds, but not these, and found them only at the gate.

| Test | How it fails | With only the sync at opening |
| --- | --- | --- |
| `TestShrunkCounterexamples/quicker-member-keeps-clients-out.json` | The term goes round a member with a slow disk and one with a closed port, for 30 s. | passes |
| `TestADiskThatAllMembersShareMovesNoPrimary/3` | One primary of 20 is moved for being slow. | fails |
| `TestDeferredFailoversCostFewRequests` | A failover takes 35.8 requests, where 35 are allowed and it had taken 34.8. | fails, at 35.6 |

The first two were faults in the rules for slow disks, which had passed by luck of timing. Followers were judged by their mean and by syncs that had not ended, and a stalled primary could be moved to a member whose port was closed.
Both are mended. For the third we listed one shard's requests, and tried three ways to have fewer. The figures are requests for a failover with seeds 1 to 5, of which the test has the first.

| Change, each on top of the last unless it was dropped | Requests | Verdict |
| --- | --- | --- |
| none | 35.3; 35.8; 36.0; 35.5; 34.2 | |
| No agent inspects a shard in the first 25 ms of a term. | 35.1; 35.8; 35.7; 34.6; 35.5 | Kept, though the gain is within the noise. Each such look repeated the announcement's work. |
| No replica is repaired then either. | 35.9; 36.1; 37.0; 35.8; 36.6 | Dropped. It saved 0.2 repairs, but members that needed one ended later, and reported more states meanwhile. |
| A shard's second agent asks its replicas nothing in the first 100 ms. | 34.3; 33.7; 33.6; 35.0; 30.2 | Kept. Its turn comes no sooner than that. |

The margin is still thin. Half of what is left is the protocol's own: an inspection, a fence, a recheck and an announcement to each member, and then each follower's confirmation and fetches.
