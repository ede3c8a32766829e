# A storm of logins outlasts its cause

This is open.

## Found by

The project's [drills of 200 PostgreSQL shards](../postgres-fleet.md).

## How it shows

On three cores, 24 shards were offered 7,500 writes in 50 s by clients that search for the primary. A cell was cut off for 6 s. While there was no storm, about one core was idle, and a guard's thread waited
0.2 to 0.6 ms for a processor. In a storm it waited 8 to 20 ms. P1 broke in each run below, and no write was lost or primary needlessly moved.

## Causes

A port takes the machine for swamped by counting the whole machine's threads. So its turns and long rests do not begin in a fleet that an affinity confines to a few of many cores.
Even with them, each held login has already cost a TLS handshake, and a standby starts a process for every fourth.

## What was tried

Each row is one run. The patches are in experiments/logins.

| Build | Acknowledged | The storm |
| --- | --- | --- |
| unchanged | 1,330 | began as the pools filled, and never ended |
| a guard goes by its own waits, from 0.4 ms | 3,949 | the first ended within 10 s, and the one after the cut never did |
| the same from 1 ms, with `working-callers.patch`: a primary holds only callers whose other sessions are at work, and a standby lets in one login in twelve | 852 | never ended, but the hypervisor withheld about a third of the cores |

`own-waits.patch` is a later form of the second row, which begins at 4 ms and ends at 0.4. With it the case passed, with 6,064 writes acknowledged. Without it the case failed, with 3,411. Each ran once.
It is not applied yet, since it holds ordinary logins for 2.5 s on more machines than now, and the engine's tests have not been run with it.

Two things are left to try: to hold a known searcher's address before its handshake, and to rest after each wasted login for a time that grows with the measured wait.

## The `upgrade` drill on few cores

That drill fails on PostgreSQL when it is starved of processors, and this storm was the suspect. It is only a part of the cause, and no change to the holding of logins made the drill pass.

`taskset -c CORES bin/cellmend drill drills/upgrade.yaml --engine postgres [--from PROGRAMS]` offers about 11,000 writes. These runs are of `ec22b1a9`, on a machine whose other cores were busy.
That is a flaw in the comparison: the whole machine often had enough threads to count as swamped, and the hypervisor withheld up to a quarter of the lab's cores.

| Build | From | Cores | Acknowledged, in each run | Verdict |
| --- | --- | --- | --- | --- |
| unchanged | itself | 2 | 847; 1,221 | failed |
| unchanged | itself | 3 | 10,504 | passed |
| unchanged | 92c9a090 | 3 | 10,695 | passed |
| unchanged | 0.3 | 3 | 1,694; 2,704 | failed |
| unchanged | 0.3 | 4 | 10,894; 2,793 | passed with about 0.1 core withheld, and failed with 0.2 to 1.0 |
| `own-waits.patch` | itself | 2 | 978 | failed |
| that and `working-callers.patch` | itself | 2 | 1,624; 1,795 | failed |
| the same | 0.3 | 3 | 3,601 | failed |
| both, and a caller that is back at once is always held, swamped or not | itself | 2 | 6,086; 1,188 | failed |

P1 broke in every run that failed. P2 to P5 held in all but the run with 6,086 writes, where three shards could not be read back, so that P5 was inconclusive.
That was not traced. Probably the drill's own logins were kept out for good. The machine was also at its quietest in that run.

**The drill seems to need more than two cores, storm or no storm.** The runs that passed used about 2.7 of three cores. In the one on four cores, the fleet still used 2.6 in the last 10 s of the load, with 1.3 idle.
On two cores the stores, agents, hosts and the drill itself took 0.8, and the first three go ahead of the replicas. The guards took 0.5, and the servers' lasting processes 0.2.
Server processes that ended, which include every login's, took only 0.25: about as much as in the runs that passed. In a profile of a run with both patches, the ports' session goroutines, with their handshakes, had 4% of the samples.

**A fleet of 0.3 needs about a core more.** Its guards have none of these rests, and a starved drill never replaces them all. On three cores its ended server processes took 0.45, against 0.25, and its lasting ones 0.45, against 0.25.
So logins explain at most half of the servers' extra time there, and a new build can't change that.

Both patches together gained some hundreds of writes in each run, which is far from a pass. They stay unapplied.

## Test

cases/open/login-storm-outlasts-its-cause.
