# The hops on the way to PostgreSQL

Short reads kept 0.60 of a plain server's rate through the guard's port, and 0.33 through the gateway too. TPC-B kept 0.63 on four cores. The goals were 0.8, 0.45 and 0.9.
[postgres-relay.md](postgres-relay.md) has what came before.

All figures are shares of a plain server with two standbys and the same clients, on 15. Client, servers and the whole lab share the cores named, of a 32-core virtual machine.
Variants ran in random order for 1 s each, 11 to 21 times, with the data in memory. The standard error of each mean is 0.02 to 0.04, so only a step of about 0.07 counts by itself.

## Can the hop go?

An answer may be heard only if three things are so at that moment. The guard still has its lease. No commit has given up its wait for a quorum. No sequence has a WAL record without one.

| Design | Why not |
| --- | --- |
| The kernel forwards, by a socket map or a firewall rule, under a lease that runs out by itself | That covers the first condition alone. The other two can fail between any two answers. The guard would have to withdraw the rule within a race, and safety would rest on its being quick. |
| The same, but the server's write to its log blocks until the guard has withdrawn the rule | That covers the second with no clock. But `nextval` makes its record in shared memory, with no system call before the answer, so there is nothing to block. |
| A BPF program makes all three checks at each send | It would have to parse WAL in the server's memory. It needs `CAP_BPF`, and hosts run with no capability. Off loopback every client uses TLS, which the guard ends, so the kernel would need its keys too. |
| An extension makes the checks inside the server | Sound, and the only design left with no hop. But it is C, built for each major version, and the server would no longer be stock. Access rules and the gateway's introduction would have to move there too. |
| Clients connect to the server, and a seccomp filter stops each send until the guard lets it go on | Sound, unprivileged and with no clock: a frozen guard stops every answer. Requests have no hop. **Built** as `experiments/trap`, with no checks at all. It kept 0.65, against 0.62 for the port with its checks, and 0.76 for the port as it is now. |

So with a stock server, every answer needs a turn of another process, and that turn is most of the cost. Taking all of the port's checks out gained 0.02.
I had expected them to matter, and had planned to share one check among a batch of answers.

## Making the turns cheaper

| 16 clients, unless it says otherwise | Reads, 8 cores | Reads, 8 cores, 64 clients | Reads, 8 cores, 4 clients | Reads, 4 cores | TPC-B, 4 cores | TPC-B, 8 cores |
| --- | --- | --- | --- | --- | --- | --- |
| before: lanes on up to half of the cores | 0.62 | 0.61 | 0.81 | 0.48 | 0.61 | 0.58 |
| lanes on a quarter, alone | 0.68 | 0.56 | 0.74 † | 0.45 | 0.61 | 0.61 |
| `SCHED_BATCH` for lanes, alone | 0.66 | 0.66 | 0.83 | 0.55 | 0.68 | 0.61 |
| both (kept) | **0.76** | **0.66** | 0.81 † | **0.61** | **0.71** | **0.70** |

† Four clients have one lane either way, so the spread of this column is the noise.

The two gain more together than apart. My reading, which I did not trace: an ordinary lane interrupts the backend that woke it, carries one message, and sleeps. A batch lane waits for that
backend to sleep, and with few lanes several messages have gathered by then. A batch lane may also wait out a long query's turn, so a lane takes that policy only while it carries over 5,000 messages a second.

| Also tried | Result |
| --- | --- |
| one lane on 8 cores | 0.50 for reads: it is saturated. So past 16 sessions for each lane, more are added. |
| waiting in `epoll_wait` without telling Go's runtime | +0.03 for reads, and nothing for TPC-B. Within the noise, and it holds one of the runtime's processors. |
| no spinning | -0.07 for reads on two lanes, and nothing for TPC-B. |
| a lane pinned to each core, or two pinned lanes | +0.04 to +0.09, and -0.16 with 4 clients. No better than the batch policy, and replicas that share a machine would pin to the same cores. |
| one thread for a follower's guard, and three for the primary's | +0.03 to +0.08 for TPC-B. Not kept: this engine makes blocking file calls, and their effect on heartbeats was not measured. |
| lanes 10 steps of niceness ahead | +0.16 for TPC-B on four cores. It needs a privilege that hosts don't have. |

The gateway carried each session on two goroutines. It now hands a session to the same lanes once it has logged in.
By itself that gave 0.44 for reads, against 0.41 for 0.2 in another run, which is within the noise. With the two changes above it gave 0.50 in the same run.

## Beside long queries

With a busy loop on each of 8 cores, the medians of five rounds were:

| At the port, and through the gateway | 0.2 | Now | With lanes always in the batch policy |
| --- | --- | --- | --- |
| reads, 1 client | 0.32, 0.24 | 0.38, 0.23 | 0.35, 0.22 |
| reads, 16 clients | 0.23, 0.17 | 0.25, 0.14 | 0.26, 0.17 |
| TPC-B, 16 clients | 0.71, 0.57 | 0.64, 0.51 | 0.74, 0.42 |

The ranges overlap in every row. So nothing is gained there, and the gateway may have lost a little. The harm that I expected from always batching did not show on Linux 7.3.
The switch stays because older schedulers, which favour a waking thread far more, were not measured.

## What is left

[performance.md](../docs/performance.md) has the figures. The gateway meets its goal. The port meets its goal only with TLS, where the plain server pays more too. TPC-B misses.
A read still costs about 75 µs more processor time than a plain server's 180. TPC-B has seven statements, so those hops alone leave it near 0.83 on four cores, before replication costs anything.
