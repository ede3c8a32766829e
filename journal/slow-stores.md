# A store on slow disks

## The problem

With the full fleet on 16 machines, agents saw the global store take no write for 11 s. Its locks had slowed to 2.8 s before that. Its members used
0.3 cores, and each shared a disk with 750 logs. The records of that run have no sync times, so the cause there is inferred.

## Reproducing it

I delayed every sync of a lab's three global members with `strace -e inject=fdatasync,fsync:delay_exit=N`, for 26 s, while 12 primaries of 24 were killed.
At 0.4 s the locks took 2.8 s at the median, commits were given up, and agents logged the store as down 19 times, as in the large run. No member logged a change of leader.

A write waits for the sync under way, for its own, and often for the two with which etcd commits its database file. That is over the timeout of 1.5 s. Then:

1. The client gave the request up, though etcd carried it out, and dropped its connection.
2. That one failure marked the store as down, which refused every lock that the agent had waiting.
3. The probe that would have marked it as up was a write too, with the same timeout.
4. The lease was renewed only between probes, so it ran out, and term changes that had fenced were abandoned.

So a store that was slow looked like one that took no write.

## Options

| Option | Why, or why not |
| --- | --- |
| A longer timeout | Not built. A frozen or cut-off store would be found as much later, and its agent would hold up the next in line. |
| A timeout that follows recent requests | Not built. The first slow requests would still fail, and they are the ones that would have to raise it. |
| **Ask the member whether it runs and has a leader** | Chosen. gRPC's health check needs no disk. A member that is frozen is found when it was before. |

Causes 2 and 4 are fixed in the link: only a probe calls the store down, and renewals go on beside it.

## What it gained

One run each, on 4 shared cores. Times are a killed primary's outage, at the median and at most.

| Each sync takes | Before | After |
| --- | --- | --- |
| 0.4 s | 13.9 and 20.7 s; 6 failed term changes | 3.0 and 5.6 s; none failed |
| 0.8 s | 15.6 and 21.8 s: nothing until the delay ended | 14.9 and 21.9 s; 8 failed term changes |

The three changes were not timed apart. `TestOneLostRequestHoldsUpNoOtherClaim` fails without the second.

## What was left

This has [since been fixed](bugs/global-store-with-slow-syncs.md).

At 0.8 s locks are now taken, but their leases run out. I had guessed that a renewal needs no sync. But etcd's leader confirms that it leads whenever its
loop has not ticked for 300 ms, and that loop is the one that syncs. A longer lease would cure it, but a moved store and a hold both wait for that lease.

If every member's disk stops altogether, an agent may now call the store down after 6 s, not 1.5.

The case `global-store-with-slow-syncs` shows it. In one run with three killed primaries, a lock took 2.6 to 8.1 s, since rivals' claims and every agent's probes queued behind the same syncs.
That is past both the lease of 4 s and a request's limit of 6 s. We had meant to overlap the renewals, but that helps only while a renewal takes under 3 s, so it was not built.
With syncs of 0.1 s the same failovers took 0.5 to 0.6 s.
