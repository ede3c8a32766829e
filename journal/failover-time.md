# Where a failover's time went

The goals were 30 ms at the median for a killed primary, 1.1 s for a silent machine, 1.5 s for the slowest shard of a cell that is cut off, and 1 s for 3,000 failovers that had waited for the global store.

"The fleet" is 12,000 replica processes on 64 virtual machines of 8 cores, offered 410,000 writes a second, with a real partition. Those machines were about 70% busy, and a bare round trip between two processes
(step 4) took **8 ms** at the median, where the floors assume 1. So the figures there count round trips, and only those from the same machines compare. Each is from one run.

## A killed primary

By our count the path had about 25 round trips where the protocol needs 16, the store's included. The rest were four connections, each made at the moment that it was needed: the agent's to
the other followers, a follower's to the source of its copy, a follower's to the new primary, and the client's.

| Change | Takes off the path | Costs |
| --- | --- | --- |
| followers connect to each other when they find the port closed | two handshakes, of two round trips each | up to two more handshakes in a cohort of four |
| the lock is asked for beside step 0 ([the argument](../docs/protocol.md#5-the-term-change)) | the shorter of the two; the lock's step fell from 19 ms to 4 | a wasted term if the follower was wrong, or a member has restarted |
| a fenced follower confirms while it syncs the record | a sync | nothing |
| the fence names the successor, which tells waiting clients to connect | a handshake, and a refused attach | one more answer for each client |

The mutant `head-start` lets the early lock serve for any run. The simulation now checks that no token reaches a run that began after its lock, and catches that in 96 seeds of 2,000.

None of the four sends anything, or keeps anything open, while the shard is sound. On the fleet, the median fell from 206 ms (0.2) to 164 on the same machines, and the slowest of 541 from 759 to 345. That comparison includes
the cheaper writes of the same version. Two runs on other machines gave 148 and 160, and 532 and 329.

On one machine of 8 cores with 48 shards, leaving out any one of the four made no difference that could be told from the noise: medians ran from 33 to 134 ms on four machines, and 0.2's from 33 to 105.

So each was left out in turn on three sets of four machines, with 120 shards, 6,000 writes a second and 160 kills. A set's round trip changed by up to 70% from one run to the next, so the median is also given as a multiple of that run's step 4.

| Build | Median outage, ms | In round trips |
| --- | --- | --- |
| 0.2 | 76; 57; 116 | 25.1; 25.1; 22.5 |
| all four | 59; 64; 97 | 22.5; 20.6; 18.7 |
| without the followers' connections | 78; 61; 118 | 25.1; 25.5; 22.7 |
| without the early lock | 99; 65; 93 | 23.1; 24.1; 21.6 |
| without the early confirmation | 62; 65; 103 | 22.9; 22.3; 21.9 |
| without the successor | 102; 54; 87 | 22.6; 23.3; 21.7 |
| all four, and X25519 alone | 83; 51; 82 | 21.9; 22.0; 20.0 |

The followers' connections save about four round trips, and each of the others about two, which is near the noise. They overlap, so together they save only about four. **The goal of 30 ms is missed** wherever we measured, though no run had a round trip as short as 1 ms.

What is left, in the fleet's medians: 30 ms to notice and inspect, 4 for the lock, 15 to fence, 17 to copy, 8 to recheck, 16 to commit, and 57 from there to the client's write.

| Set aside | Why |
| --- | --- |
| Connections that are always open, from the first agent to the other cells' followers | Not built. It is a fifth more connections for every agent, to save less than the early lock does |
| Step 4 beside step 3 | Not built. It saves one round trip of 18, and needs a new argument for the logs |
| X25519 alone, in place of the hybrid with ML-KEM | A first call costs 1.3 ms of CPU against 2.0 (`BenchmarkFirstCall`, both ends). With the handshakes off the path, that is not worth giving up secrecy against a later quantum computer |
| Session resumption, or a cache of verified chains | Not built. A failover's connections are between processes that have never met. Checking signatures is a sixth of a handshake's CPU, and checking the chain a tenth |

## A silent primary

The wait began when a heartbeat was due, up to 100 ms after the fault, or when a client complained. The client searched after 100 ms without an answer, which under overload was a fifth of its CPU, and a handshake for every member.

It now waits 400 ms, and says how long it has waited. A follower dates the silence from then, unless it has heard from the primary since, and the primary must still fail that follower's own probes for 400 ms and a last chance. So the later search
is the quicker one. With 20 frozen primaries on one machine, on each of four machines, the median outage was 1,079 to 1,100 ms, and 1,154 to 1,171 with the client's figure left out. Version 0.2 took 1,128 to 1,199.

We first meant to have the client follow an agent instead. That costs no handshake either, but gives the followers no hint, and an idle shard's heartbeat is 600 ms.

During the doubt, the first agent now connects to the followers, and tries the primary's host. At the verdict, a follower holds the inspection for up to 50 ms if its own verdict is about to come, where the agent asked every 3 ms. If every follower's last try is under 400 ms old there is
no second inspection. The agent's part alone showed no clear gain on one machine (1,086 to 1,142 without it), where a handshake is 2 ms. On the fleet a frozen machine's 58 shards took 1,292 and 1,386 ms at the median, in two runs, which **misses** the goal by the length of the failover itself.

One mistake: answers that may have been held were all left out of the agent's estimate of distance. An agent that had just started then knew none, and deposed a primary whose link had healed but become slower. A seed in `testdata/seeds.txt` caught it.
A recheck is now also given the agent's own round trip.

## A cell cut off

Agents had said that every step was slow on separate machines, and not on one. We guessed handshakes, and the dials to the lost cell. A profile of an agent during the cut showed those at 9%, and **reports at 17%**.

Each machine of a drill asks for an overview when its shards stall, to check that `status` owns up. Sixty-four machines ask up to 180 times a second, each overview has every agent make a digest, and a digest is dearest when much has failed. The survey of 3,000 replicas and
the encoding of each answer hold the agent's turn, so every step of every failover queued behind them. One machine has only one asker. People with dashboards would do the same in an outage, so the cure is in the agent, and the drill is unchanged:
overviews are shared, and a digest is reused for ten times as long as it took.

| Build | Median | Slowest of about 920 |
| --- | --- | --- |
| 0.2 | 3,550 | 8,372 |
| prepared during the doubt, and 64 failovers at a time (the same machines) | 1,675 | 4,120 |
| and shared reports (other machines) | 1,677 | 2,678 |
| and 256 at a time, no queue for inspections, and 4 store requests in flight (the same as the last) | 1,752 | 2,660 |

The last row gained nothing, and was dropped. With 64 at a time an agent's 150 failovers take three waves. With one wave, each step takes twice as long. **The goal is missed**, and the limit is now the agent's one turn: by our count it takes about 4,000
statuses and makes 2,000 calls, each with a hand-off between threads, and no function has much of its profile. More agents in a cell would divide that, which was not tried.

No shard waited for an agent that was itself cut off, since the primary's cell is last in line. Agents now ask after those ahead of them during the doubt all the same.

## Deferred failovers

| Build | From the store's return: median | Slowest of about 2,900 | Mends of a replica that was only awaiting its announcement |
| --- | --- | --- | --- |
| 0.2 | 11,982 | 16,150 | 218 |
| no fixed spread; a place is taken before the inspection (other machines) | 3,542 | 13,716 | 128 |
| and shared reports, and a prompt second look | 1,826 | 4,016 | 156 |
| and 256 at a time, which was dropped | 1,954 | 4,502 | 107 |

In the second row the agents each used three cores on reports before the store was back. Its shards finished in bursts 5 s apart, which fits a first look that timed out: the pause before the next
went by the age of the outage. It now goes by the time since the store returned. The two cures were not measured apart.

The last column counts `behind-term` and `unannounced`. A record can reach a cell's agent before the status that shows the fence, so a replica that the record lists as synced is now given the announcement's 300 ms. That did not lower the count, so the rest have another cause, which was not found.

**The goal is missed**, for the same reason as the cell's. Each agent fails 360 shards over, and hears of 2,400.

In the third row one machine's disk stalled for some seconds, with no fault injected, and its 65 primaries were moved. The drill counts those as needless. Every run also fell short of the drill's 3,000 victims, by 33 to 172, which fails the drill. No promise was broken.
