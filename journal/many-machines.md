# A thousand small machines

The first attempt at 12,000 replicas on 1,000 one-core machines never reached its timeline ([first-working.md](first-working.md)). We put that
down to a network that delays the first packets between two machines, and to workers that tried only once. Both were true, and neither was the
main cause. Each time that the fleet stalled, something of ours answered slowness with more work.

## Three storms

| Who | What it did | Cure |
| --- | --- | --- |
| Agents | Dialled every replica that had not been started yet, again and again | [agent.md](agent.md#looking-for-replicas-that-are-not-there) |
| The Go client | Asked its cell's first agent for all 3,600 routes, and another agent each 250 ms while it waited. The probes' clients all began with the same one | The agents are shuffled. A question with a short answer finds one that is ready, and only that one is asked for the list |
| The lab | Had each machine list every cell's store, repeatedly, just as the agents took 12,000 locks there | The first machine lists them once, and leaves the result packed in the global store |

The last two were found by reading, and fixed together, so we can't say how much each gave. Only retrying, which was the plan, would have kept the client's storm
going for longer. Workers now retry too, since one that gives up takes its replicas with it.

Stores and agents also got machines of their own. Before, each shared its core with twelve replicas, a drill worker and the network's tunnel.

## Rehearsing

The earlier rehearsal, on 16 machines, had shown nothing, since the network only forgets idle peers above 256. This time:

| Machines | Replicas | Writes/s | For what | Result |
| --- | --- | --- | --- | --- |
| 40 | 193 | 9,900 | the commands | every promise held |
| 40 | 193 | 15,000, three quarters of them on one shard | whether one core takes the full load's hottest shard | no write failed; p99 47 ms |
| 300 | 3,466 | 117,000 | the network's delays, with two agents in each cell | passed; the timeline began after 15 s |
| 80 | 666 | 22,600 | the final build | passed |

We had expected to lower the rate for one-core machines. The second row showed that we need not: a hot shard's writes batch.

The run on 300 passed, but the agents' own account had two entries that no fault explained.

- **A healthy follower was killed as hung.** In the cell that was cut off, an agent fell behind, found its timeouts late, and rightly forgot the silence that
  it had counted. But "no silence counted" was also how the table of faults recognised a closed port. It now looks at the error.
- **A lost replica was replaced twice**, 20 ms apart. The agent waited for the directory to list the first replacement, but judged by its own watches, which follow the
  directory a turn later. It now repairs nothing of a shard whose change it has yet to take in. A simulated story forces that order: it stalls the agent at 30 moments after the placing, and with the fix
  taken out, 4 of them replace twice.

## The fourth storm

On 1,000 machines the timeline began after 33 s, and ran its 150 s. Then all the workers went to the global store at once, to say that they had finished.
Their connections had been idle throughout, so the requests passed the 1.5 s timeout, and each worker then dialled all three members, every 150 ms. After 160 s only
710 had got through, and the run had no verdict. The barriers before the start had been safe only because machines reach them at different times. The run on 300 had
shown nothing of it.

Workers now return at random over 14 ms for each machine, and wait as long again after a failure. On the same machines the barrier then took 16 s, and the drill passed.
[figures-0.2.md](figures-0.2.md#1000-machines) has the figures.

The store client's quick redial is right for a few agents, whose repairs wait on it. Hosts already redial once a second. Anything else that comes in thousands should too.

## Following the manual

`docs/deploy.md` was followed on ten fresh machines, from the Debian package, by its steps for machines without systemd; [security.md](security.md) has the run under systemd.
With 24 `redis-cli` counters running through a gateway, one machine lost power, and later all nine at once. All 12 shards were healthy 1.8 s after the programs
were started again. No client saw an error, and every counter ended at its last acknowledged value, with no gap.

## Version 0.2 on 32 machines

The whole fleet on 32 machines of 8 cores kept them 94 to 97% busy, at 410,000 writes a second and at 200,000 too: a replica's cost is mostly in waking up, and writes that come
closer together share that. So the goal was missed, and [figures-0.2.md](figures-0.2.md) has the figures. But a saturated fleet found three faults of the new agent that
neither the simulation, whose processors are free, nor one machine had shown.

| Seen | Cause | Cure | After |
| --- | --- | --- | --- |
| four machines froze for 4 s, and 3,728 replicas were replaced | each replica's watch kept its last word of the host while it queued to ask again, and the clock ran on | a host is gone only if a question to it failed after the 6 s, and none was answered within them | none replaced |
| a cell was cut off, and 470 of its 900 shards failed over in 15 s | every shard that was slow or lacked a member was inspected in the same window as the failovers, and each waited out a silent member | three windows, and a second look does not queue | all, the slowest in 9.6 s, at half the load |
| 1,750 mends of replicas whose machines had lost power | a refused mend did not tell the watch, which was still waiting on a dead connection | it does | 616, about one for each such replica |

We also put every replacement under caution, to spare the remaining hosts. That was a mistake: a replacement that is parked never comes back healthy, so the
trials ran out, and the last of 750 took 32 s, which broke P1. Only a replica that fails where it is, whose cause may be the release, is replaced with caution now. On 96 machines, the slowest of 250 replacements then took about 10 s; 32 were not tried again.

Partitions that the drill made itself landed up to 8 s apart on such busy machines, so only those made from outside were timed.

Five shards stayed down in the last run, and 47 in the one before. The two that we read had the same story. A member lost power, was started 15 s after it came back, and
was not yet proven when its primary's machine was destroyed, so no cover was left. That is the protocol at work, but the 15 s are ours: the cell started its 1,500 replicas at about 130 a second, and each then needed a mend.

## Version 0.3 on 16 to 64 machines

These ran at `412bead`, with 12,000 replica processes offered 410,000 writes a second, on virtual machines of 8 cores with no added delay. Partitions and power cuts were made from outside. Times are in milliseconds.

The short drill lasts 43 s. It gives 1,080 followers a wrong setting with the global store frozen, kills 540 primaries, and cuts a cell off for 12 s. The cut-off cell's clients fail meanwhile, which costs about 4% of the run's writes and makes their p99 8 s.
So writes are also timed on 64 shards, one after another, during the wrong settings.

### 64 machines, in turn with 0.2

Each version ran with its own drill program. All six runs passed, with no needless failover. The machines were about 72% busy under 0.2 and 66% under 0.3, and the hypervisor took up to 39% of the worst one.

| | Version 0.2 | Version 0.3 |
| --- | --- | --- |
| Wrong setting: median | 76; 68; 63 | 33; 32; 32 |
| p99 | 318; 273; 301 | 146; 132; 280 |
| Primary killed: median | 309; 258; 280 | 216; 186; 181 |
| slowest | 1,061; 1,244; 1,138 | 947; 687; 783 |
| A cell cut off: median | 3,654; 3,544; 4,095 | 1,850; 1,865; 1,906 |
| slowest | 8,917; 10,177; 10,474 | 3,242; 3,667; 3,225 |
| A timed write: median | 14; 14; 13 | 11; 11; 11 |
| p99 | 66; 54; 62 | 48; 40; 46 |
| Acknowledged writes a second, over the whole run | 389,748; 390,677; 392,082 | 394,819; 395,305; 392,739 |
| Replicas' cores | 192; 193; 194 | 143; 144; 142 |

**The goals for repairs and outages are all missed.** Version 0.2 is itself about four times slower here than when its goals were set, at 19 ms for a wrong setting and 66 for a killed primary, so these machines are not like those. [failover-time.md](failover-time.md) has where the time goes.

A first run of 0.2, with a cut of 6.5 s, failed: some of its probes never saw the cut. Its promises held, and its medians were 98, 326 and 3,446. The run of 0.3 after it missed its start. The cut was lengthened, and the series begun again.

### Fewer machines

One run each, and **each failed**. P2 to P4 held in all, no write was seen lost, and no process's log had a panic.

| Machines | Drill | Acknowledged writes a second | All writes: median; p99 | Needless failovers | P1 | P5 |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | `full-fleet` | 388,354 | 98; 13,710 | 588 | **broken 77 times** | held |
| 24 | short | 239,734 | 587; 29,104 | 304 | held | held |
| 20 | short | 128,545 | 8,461; 32,475 | 751 | **broken 9 times** | **no verdict** |
| 16 | short | 55,263 | 21,693; 39,778 | 434 | **broken twice** | **no verdict** |

So 64 machines carry the load, 32 nearly do, and nothing between was tried. Below that, useful work still falls faster than the machines do. On 20 and 16, some shards had no primary at the end, and could not be read back. The cause was not looked for.

On 32 machines, a wrong setting took 99 at the median and 2,890 at p99, a killed primary 429 and 2,400, and the slowest shard of the cut-off cell 3,456. After power cuts the slowest took 16 s.

- **P1.** Two machines were lost at 122 s. Their 750 replacements began only at 146 to 153 s, where the wait is meant to be 6 s, and joined 8 s later. By reading, `hostGone` gives a host that fell silent while processors were short 14 s more, so that a starved one is not replaced. That spends the time just when the replacements need it most. It was left as it is, since a shorter wait could not be tried on the fleet.
- **Needless failovers.** 241 were for `primary-slow`, nearly all on three machines in the 30 s after those two were lost. The rest were not traced.
- **`status` called shards healthy** that took no write from a new client for over 5 s: 66 times, the earliest in the first 10 s of load. It did so on 24 and 16 machines too.

### Seeds

`cellmend simulate --from 90000001 --seeds 1000000` had 118 failures: 67 needless term changes, 28 of progress, 22 of P1 and one of recovery (90018895). None was of P2 to P5. That was at `412bead`. [Those that still fail](failing-seeds-0.3.txt) are listed.

`chaos` passed on 88 of the seeds 601 to 700, with two labs on a machine. None broke a promise.

| Seeds | Failure |
| --- | --- |
| 608, 609, 624, 693, 696 | a needless term change |
| 643, 655, 687, 688, 694, 695, 700 | the stream that empties disks never found a target that was out of other trouble |
