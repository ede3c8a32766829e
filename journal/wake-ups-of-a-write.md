# The wake-ups of a write

## The problem

A PostgreSQL write took about as much CPU as one through PgBouncer to plain servers, and the goal is half of that. The guards took 900 to 1,100 µs of it.
[Earlier work](lean-loop.md) had found no slow function, only cold ones, so these trials counted who wakes whom.

**Two small savings were kept, and the goal is missed by far.** By default a write takes 1.05 of PgBouncer's CPU, and with gated commits and nodes 0.84. [The floor](#the-floor) shows what stands in the way.
All figures are for PostgreSQL 15 on virtual machines, and ext4 with no journal unless a tmpfs is named. `experiments/writetrials/compare` runs the fleets. MySQL was not timed.

## Who wakes the guards

Eight shards took 480 writes a second under `perf record -e sched:sched_waking`, with the default settings. These are wake-ups for each write.

| Cause | Primary's guard | Followers' guards | Is it news? |
| --- | --- | --- | --- |
| the client's request, and the backend's answer | 0.9 and 0.8 | | yes |
| the early read | 0.8 | | yes, but only speed depends on it |
| the stream | 0.8 | | yes |
| a batch, or its acknowledgement | 1.0 | 1.0 | yes |
| the WAL sender has read an acknowledgement | 0.7 | | **no** |
| the append's kernel worker | | 0.7 | **no** |
| futexes, nearly all for the runtime's monitor or a sync's thread | 1.1 | 0.8 | no |
| timers, most of them the monitor's next sleep | 1.5 | 0.8 | no |

The end of a follower's append is one more, which this count left out.

## What was kept

- **A stream wakes its guard only for input.** Go's poller also asks to hear when a socket has room, and a Unix socket says so each time that its peer reads.
  `quick.Local` hides the socket behind an epoll instance of its own. PostgreSQL's relay and MySQL's dump share it, in place of a wrapper each. MySQL's reads were also ordinary calls, and are now raw.
- **A follower's guard no longer reads its engine's whole state after each small append**, but every 100 ms at most. A new term, slots, a large chunk or a failure is still told at once.
  With three fewer allocations, that was about 25 µs in profiles.

The primary's guard now makes about 0.6 fewer switches for a write, which showed in every pair of windows with the default settings. **The gain in CPU is between nothing and 7%, and close to the noise.** The two savings were not timed apart.

Each fleet below had 12 shards at 750 writes a second, and four cores of a quiet machine of 32. Six were up at once, and took turns in three windows of 3 s. The loads of the next section ran on eight other cores meanwhile.
No write failed, and no window is left out. The rows with nodes are from a second sitting.

| For a write | CPU, µs | Guards, µs | Switches | Median wait, ms |
| --- | --- | --- | --- | --- |
| plain | 1,270; 1,410; 1,381 | | 26.1; 27.1; 27.2 | 1.60; 1.72; 1.64 |
| PgBouncer | 1,613; 1,610; 1,479 | | 29.0; 29.4; 29.1 | 2.02; 1.92; 1.81 |
| the defaults, before | 1,826; 1,802; 1,705 | 992; 1,028; 955 | 29.1; 30.4; 29.4 | 2.06; 1.81; 2.00 |
| **the defaults, now** | 1,688; 1,685; 1,616 | 965; 941; 907 | 28.8; 28.8; 28.5 | 1.91; 1.89; 1.85 |
| nodes, before | 1,803; 1,589; 1,986 | 968; 861; 1,049 | 26.0; 25.3; 27.4 | 2.13; 2.00; 2.07 |
| **nodes, now** | 1,603; 1,891; 1,532 | 881; 1,008; 838 | 25.1; 26.4; 26.4 | 2.08; 1.95; 1.89 |
| nodes and gated commits, before | 1,183; 1,241; 1,300 | 762; 805; 832 | 19.7; 19.1; 19.0 | 1.60; 1.63; 1.71 |
| **nodes and gated commits, now** | 1,218; 1,348; 1,360 | 773; 835; 856 | 19.5; 19.4; 19.8 | 1.52; 1.62; 1.75 |

On a crowded machine, with both fleets under load at once, the defaults took 1,759; 2,008; 1,855; 2,016; 1,855 before, and 1,762; 1,967; 2,123; 1,927; 1,823 now. That shows no gain.
A gated primary's stream carries almost nothing, so it had little to gain, and its windows came out a little worse.

## One hot shard, and TPC-B

All three replicas and the clients shared eight cores and a tmpfs. These are shares of plain synchronous replication's rate at the port. Neither change aims at them, and the older build was not run.

| Load | Commits wait in the server | In the guard | Goal |
| --- | --- | --- | --- |
| 128 clients that each change 20 rows, in one run of 10 s | 0.77 | not run | 1 |
| TPC-B with 16 clients, in turns of 2 s | 0.35; 0.50; 0.37 | 0.38; 0.48; 0.44 | 0.7 |
| single inserts with 16 clients | 0.50; 0.60; 0.61 | 0.63; 0.70; 0.74 | |

So on a tmpfs gated TPC-B is no worse than the default. On a disk each of its statements waits for a sync, and [it was worse](commit-at-the-gate.md#what-it-gains). That was not timed again.
In a profile of the primary's guard under TPC-B, carrying statements took 39%, the rounds that confirm them 20%, and fetches 12%. Nearly a fifth of it all was the interrupts that wake other processes.

## What lost

| Option | Figures | Why not |
| --- | --- | --- |
| Begin the append in a raw call where the file system has no journal | In nodes, the guards took 847 µs where they had taken 962. That is one window each, with the stream's saving too. | The call can also wait for a full queue of the device. A stalled disk would then stop the guard, or a whole node, which must stay able to say so. |
| Keep each replica's guard and server on one core | 1,711 µs against 1,855, and 2,896 against 2,221 as the hypervisor took more. The median wait rose from 1.9 to 2.6 ms. | A wake-up then needs no interrupt, but the replica waits for that core. |
| Begin it in an ordinary call, which holds up only its goroutine (`experiments/writetrials/ordinary-call.patch`) | The guards took 860; 1,012; 990 alone, 890; 873; 931 in nodes, and 834; 914; 828 with gated commits too. | It only wakes the runtime's monitor in place of the worker. One crowded sitting had shown a gain of 50 µs, which later ones did not. |
| Pause the early read even on an idle machine | 1,413; 1,779; 1,641 µs, with median waits of 2.02; 2.45; 2.30 ms. | It trades a wait for idle time. A busy machine pauses it already. |
| Build with a profile of the guards, by `-pgo` | 1,620; 1,904; 1,718 µs. | No gain showed. The profile had only 2.5 s of samples. |

## The floor

These are µs for a write, in the second window of two rows above. Half of PgBouncer's is about 800.

| Part | The defaults | Nodes and gated commits |
| --- | --- | --- |
| the backend | 384 | 226 |
| the WAL sender and writer | 96 | 34 |
| standbys' receivers and replay | 52 | 50 |
| the servers' other processes, and hosts | 67 | 66 |
| the gateway | 145 | 137 |
| **all but the guards** | **744** | **513** |
| the guards | 941 | 835 |

So the defaults would use up nearly all of 800 µs with guards that cost nothing. With gated commits the guards could have 290 µs, or 600 for the nearer goal of 1,120.
A prototype with no terms, witness or checks took 460 to 510, and got lower only by holding writes for ticks, with a median wait of 7 ms or more.

About half of the guards' time is in the kernel: three messages that they send on TCP and two on Unix sockets, each of which interrupts an idle core, the sleeps between them, and the append.
The other half is code that runs with cold caches, in which no function takes 1%. At 60 writes a second a shard has nothing to batch, so only fewer events would remove either half.

These were designed, and not built:

- **Take the stream when the acknowledgement comes**, and not as it arrives. That would save one wake-up, or about 50 µs. But the guard times its own disk by the stream, and would blame it for a slow follower.
- **Write the primary's log behind.** That would spare a lone guard the monitor's two wake-ups, or about 50 µs. A killed guard's log would then lack its last writes, which matters if the server's files are lost too.
- **Have a gated session commit its transaction blocks in the server.** Their statements would then wait for nobody's commits, and TPC-B would be as quick as it is by default, and no quicker.
  The port would have to slip a statement into each block, hide its answer, and never lower a `remote_apply`. Setting `synchronous_commit` to `on` for the role does the same today.
