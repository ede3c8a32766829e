# More useful work from crowded cores

## The problem

In [the full fleet](full-size-with-nodes.md), replicas took 94 cores at only 15,000 writes a second, and the ten busiest shards got an eighth of their writes. Under [overload](sick-machines.md#overload), useful work fell to almost nothing.

**Overload now leaves about half of the useful work, and the hosts' meter costs half as much. A write and an idle guard cost what they did.** Every goal is still missed.

A model made these runs on three cores of a virtual machine whose other cores were full, with PostgreSQL 15. The hypervisor took up to 50% in the first profiles, and as much as each table says later.
That machine's load also kept `logins.Storm` on for much of the time. Nothing here ran on several machines.

## Overload

A wasted login cost the fleet about 25 ms, by a profile: two forks, four TLS handshakes, and a cold backend. So the first shards to collapse took the processors from the rest, which then collapsed too.

By reasoning, cheaper logins would not save a collapsed client. Its oldest request has less time left than the gap between two arrivals, and a write takes longer than that. They could only spare the others, and so can fewer logins.
A gateway now [paces the logins](../docs/postgres-gateway.md) of a client that keeps wasting them. It refuses nothing. By reasoning, a shard recovers when one login happens to get a request with time left, and that grows likelier as the machine empties.

This is `drills/overload.yaml --shards 6 --rate 750 --client-cores 0`, with the builds in turn. The figures are writes acknowledged a second, and steal was 1 to 6%.

| Offered | 750 | 1,500 | 3,000 | 6,000 | Writes of unknown outcome |
| --- | --- | --- | --- | --- | --- |
| before | 803; 882; 786; 763 | 1,503; 1,495; 1,497; 1,506 | 2,069; 1,417; 1,817; 1,837 | 184; 133; 70; 137 | 1,536; 2,000; 1,717; 2,259 |
| any cancel within 3 s of a login counts | 765 | 1,512 | 1,611 | 1,122 | 401 |
| **only that of an answered request counts** | 877; 867; 772 | 1,502; 1,558; 1,490 | 1,682; 1,940; 1,944 | **761; 671; 1,311** | 767; 826; 418 |

The second run without pacing failed, with four failovers. The others passed, and missed the drill's goal for the last step.

- The second row would also slow a client whose queries are merely long, or whose primary has stalled, and so lengthen its outage. A request that was answered before its cancel came shows that the server was not the cause.
- A first form counted only cancels within 1 s. With all 12 shards on two cores it acknowledged 285, 735, 4 and 46, so that fleet could not carry even the first step. Its profile still had 40 or more logins a second, probably because cancels came later than that. No other build was run at that size.
- **Useful work still falls**, to between a third and two thirds of its peak. Each client collapses before it is known, and again each time that its queue fills. We expect that what is saved goes to the shards that have not collapsed, and that the others get next to nothing. Shards were not counted apart.
- Ports still refuse nothing early. Pooled sessions, and clients that come straight to a port, are not paced, so this does nothing for the fleet with 200,000 pooled clients.

## The fixed costs

Two fleets of six shards ran at once on ext4, each with its global store down, and were measured in the same windows of 10 s. The figures are thousandths of a core for all 18 guards, or for the three hosts. Steal was 0 to 18%.

| Change, by itself | Load | Without | With | Verdict |
| --- | --- | --- | --- | --- |
| read the kernel's files with fewer calls: hosts | 100 writes a second | 13.7; 13.1; 15.8 | 10.9; 10.6; 12.6 | Kept. The meter had 316 samples of a profile, and now has 152. |
| the same: guards | none | 72; 67; 87 | 79; 55; 90 | No gain shows. |
| | 100 writes a second | 249; 235; 237 | 236; 230; 244 | A guard's reading of its own waits had been 2 to 3% of its profile. |
| a change of `postgresql.auto.conf` wakes no check of the data | two wrong settings a second | 145; 114; 135 | 163; 109; 110 | Kept, since it leaves out work that could find nothing. The gain is within the noise. |
| 4 MB more heap under a light, steady load (`experiments/writetrials/steady-heap.patch`) | 100 writes a second | 190; 204; 243 | 244; 199; 247 | Lost. It cost each guard 1.5 MB. |
| a calm monitor in the gateway: the gateway | 100 writes a second | 34.2; 32.6; 33.5 | 32.3; 32.1; 31.7 | Left out. It makes the gateway's timers up to 1 ms late. |

The fleet that had the two changes of the fourth and fifth rows was three minutes younger than its twin, which counts against both.

### What stands in the way

An idle guard takes 3 to 4 thousandths of a core, in about 33 wake-ups a second of 100 µs each. So the goal of one thousandth allows ten wake-ups for a whole replica, and a standby's WAL receiver alone makes that many on PostgreSQL 15.
At 17 writes a second, a shard's guards woke about 17 times for each write, and took 1,600 µs beyond their idle cost. These are the largest shares of one profile at about that load, with a quarter of the time stolen.

| Part | Share |
| --- | --- |
| fetches and agents' requests, with their messages | 22% |
| sleeping and waking, with the runtime's monitor | 16% |
| the walks of all files each minute, for the data's size and for the scrubber | 8% |
| carrying statements | 8% |
| garbage, and the growing of stacks | 6% |
| the gateway's surveys of idle sessions, and the look for a crowd | 4% each |
| the disk's pulse | 3% |

Nothing else reached 5%. Those checks could only be made rarer, which would find faults later.

**A wrong setting costs about 100 ms of processor time**, nearly all of it after the repair. Guards take 25 to 40 ms, and their sessions 17 to 25, for a dozen probes and two rounds of every check of the settings.
Three forks take the rest: the administrator's login, the trial login and a new WAL receiver. At the full drill's 200 a second that is 20 cores, which are part of those 94.
The second round of checks is there because an event can come before its effect. Preparing their queries would spare most of the session's part, and cost every replica memory. It was not tried.

## Hot shards

None of these gained enough to tell from the noise, so none was kept. Each was switched on in turn in one running fleet.

One shard with 16 connections was offered more than it could take, beside eleven that took 500 writes a second. These are its writes a second, in windows of 2.5 s with 0 to 16% of steal.

| Scheduling | Writes a second |
| --- | --- |
| as it is | 819; 1,227; 1,642; 1,402 |
| guards ask for slices of 0.3 ms, by `sched_setattr` | 856; 1,337; 1,741; 1,509 |
| WAL senders and the gateway do too | 737; 1,364; 1,586; 1,546 |
| guards go five steps ahead | 993; 1,284; 1,615; 1,473 |
| WAL senders do too | 1,150; 1,492; 1,613; 1,565 |
| both, for all of those | 1,090; 1,698; 1,290; 1,628 |

The cores had a fifth of their time idle, so a fuller machine might show more. Next, the drill's clients filled two shards, in windows of 2.3 s. In the last column the cells were 2 ms apart, and the lab took 35% of each host's time in bursts of 8 ms.

| Path of a commit | Calm | Far and robbed |
| --- | --- | --- |
| as it is | 1,503; 1,496; 968 | 280; 576; 776 |
| the early read always pauses | 1,641; 1,103; 1,064 | 614; 621; 685 |
| it never pauses | 1,724; 1,167; 879 | 428; 574; 672 |
| both followers race, with no spare | 1,161; 1,038; 698 | 558; 556; 832 |
| up to three fetches at once, however short the link | 1,304; 1,156; 611 | 708; 622; 728 |
| always one fetch | 1,608; 1,332; 940 | 514; 768; 760 |

More messages lose on shared cores, and one machine can't show what they would gain between several.
Even robbed, each of these shards took about 300 writes a second, where the full fleet's ten busiest averaged about 120. We infer that those had collapsed as above for much of the run, which no run has shown.
