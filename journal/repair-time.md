# The time of a repair

## The problem

A wrong setting took 19 ms at the median on the full fleet, against a floor of about 5, and 140 to 300 ms through an election of the cell's store.
The agents' own account ended at the mend's answer, so nobody could say where the rest went. Drills now time each stage on one clock,
from the agents' history and the replicas' trails, and the bench prices a floor before each run.

The figures are from `experiments/standing/calm.yaml` on one machine of 32 cores: 120 shards, 1,500 writes a second, and 1,041 repairs in each run. The builds
took turns, three runs each, all under the same drill. The one-machine size was tried first: with 7 to 22% of that machine's CPU stolen, five of six runs collapsed.

Version 0.2, in ms since the fault: noticed at 0.7, locked at 4.0, changed at 5.4, following at 6.0, first write at 7.7. So the lock was 43% of the whole.

## Each change by itself

Each row is the new build with one change taken out.

| Build | Median, ms | p99, ms | Requests to the cell stores in 8 s | Their cores |
| --- | --- | --- | --- | --- |
| 0.2 | 7.7; 6.7; 9.5 | 16; 14.6; 35.6 | 1,500 | 1.1 to 1.4 |
| all three changes | 3.6; 3.5; 3.4 | 6.2; 5.8; 5.7 | 505 | 0.57 |
| a lock for each repair | 5.7; 6.3; 6.0 | 8.2; 9.3; 9.1 | 1,505 | 1.1 to 1.3 |
| the commit index lingers for 5 ms | 3.7; 4.2; 4.4 | 10.5; 12.1; 11.1 | 505 | 0.5 to 0.6 |
| the confirmation comes after the token's sync | 4.0; 3.9; 4.0 | 6.7; 6.1; 6.3 | 505 | 0.58 |

The standing lock gains 2.5 ms, the commit index 5 ms at p99, and the early confirmation 0.4 ms. What remains of the requests is history and probes.

A later sitting, at `abbda3a`, had the whole one-machine size: 450 shards and 5,500 writes a second, with the same faults. That build also has cheaper writes, which leave the machine less busy.

| Build | Median, ms | p99, ms |
| --- | --- | --- |
| 0.2 | 20.4; 15.7; 29.3 | 78.9; 40.4; 138 |
| `abbda3a` | 4.3; 4.4; 5.0 | 8.2; 14; 11.2 |

`experiments/standing/repairers.yaml`, on `abbda3a` alone:

| Meanwhile | Repairs in a run | Median, ms | Slowest, ms |
| --- | --- | --- | --- |
| each store member is frozen in turn | 620 | 4.2; 3.4; 3.3 | 10.3; 8.5; 8.4 |
| or killed | 620 | 4.2; 3.4; 3.2 | 12.1; 8.9; 7.9 |
| an agent is killed | 260 | 5.2; 3.9; 3.6 | 29.8; 29.3; 28.2 |
| or frozen | 260 | 5.0; 3.8; 3.5 | 111; 65.6; 59.7 |

## The standing lock

It [first lost](store-elections.md) because a hold counted a cell as reached once its store had it. These ways to mend that were weighed.

| Way | Verdict |
| --- | --- |
| A key for each standing lock, which a hold lists and waits for | A restored store loses the key while its holder goes on. And a holder that renews its lease but can't be told would be waited for without end |
| A key that each hold stamps, for probes to look at | Stores of 0.2 let another cell's agent write only holds |
| Each probe reads the new holds, and tokens stop 4 s after the last such read | Chosen. It adds no request and rests on no key. The store scans its holds once a second for each agent, which was not measured with many |

The price is that `hold` takes 4.5 s while any agent of a reached cell is down. Releases and drains don't wait.

The old lock had the same hole, which nobody had seen: an agent whose watch had hung could take locks under a hold that it had missed. The reading now binds both kinds.

The prototype gave every agent a block, and every remedy. Three things were changed.

- **Only the first agent stands.** Otherwise the second agent's block may be the lower one, and a request that the first sent before it froze is accepted after the takeover.
  The second takes the replica's lock, above every block.
- **Only mends and starts stand.** A placement needs real exclusion. A start yields to another agent's token, which may be an operator's restart under way.
- **A block is never waited for.** A repair that finds it too low takes the replica's lock, so the worst case is the old one.

In a roll under load, an agent sent three more tokens from its block after one was refused, since the replica had yet to report the higher token. A refusal now sends it to the store.

Beside an agent of 0.2, whose holds don't wait, no agent stands. An agent that is put back to 0.2 during an outage of the global store is not heard of in other cells until that ends.

## The confirmation

Asking during the sync was first done for announcements too. A follower that the new record proves then voted as unproven, its peers could not confirm, and a held one stayed parked: the test of `--if-lost`
caught it. It is now done only where the record's arrival proves nobody.

A trace of one repair showed a TLS handshake in its middle. The follower asked the whole cohort, though it and the primary are a write quorum, and it had no connection to the other follower.
Keeping those connections warm would cost every idle replica two more. It now asks the others only if the primary refuses or is late. **That gained nothing that could be measured**:
medians of 4.3, 3.3 and 3.3 ms, against 4.5, 3.1 and 3.1 when all are asked, with the same CPU. It saves requests, and has not been tried on busy machines.

## Mutants

| Mutant | Caught by |
| --- | --- |
| `standing-lease`, `hold-wait` | the simulation's story of an agent that misses a hold |
| `standing-seq`, `above-standing` | its stories of an election and of a late request |
| `standing-above` | P1, in 1 of 150 seeds |
| `assumed-confirmation` | P3, in 19 of 2,000 seeds |
| `hold-read` | a test of the store with a watch that hangs. The fleet's simulation has no such fault |
| `early-follow`, `old-confirmation` | tests of a simulated cohort, and no seed of 150 |

## Takeover

The second agent asked after the first at 25 ms, and then slept until 100 whatever the answer. It now asks at 10 ms, and looks again when a refusal would be back and when the answer is overdue.

## Why the floor is out of reach

The bench's floor of 2 syncs and 4 round trips was 0.8 ms on that machine. The figure is over four times that.

| Stage | Takes, ms | Floor | Why |
| --- | --- | --- | --- |
| noticed | 0.6 | 0.03 | It includes the fault's own command, and two processes that wake with cold caches. The floor's round trip stays in one process |
| changed | 1.2 | 0.3 | Two files are synced at once, each on a thread that must be woken, and the witness and the trail are written |
| following | 0.25 | 0.05 | The settings, and a second line of the trail |
| first write | 1.5 | 0.4 | The repair ends with an ordinary write, which took 1.5 to 2.1 ms in the same runs, and is sent only when the fault's command has returned |

So no repair on that machine could be seen in less than about 2.5 ms, and the rest is in the write's own path. Direct writes of the token's files, and a trail that stays open, might
gain 0.5 ms together. Neither was tried. Syncing the two files at once, and keeping the agent's connections open, had been expected to gain something: 0.2 did both already.
