# Agents work by machine

All labs ran on 4 cores of a shared virtual machine, on a tmpfs, and other work disturbed them.

## One search for a silent machine

A machine that came back from a power cut beside four frozen neighbours took 7.9 s to have its 75 replicas back. Each replica of a silent machine was dialled again
and again, through one window of 32, and a start kept its own place until its replica had been heard through that same window.

The watches of a silent machine now stand in one line (`internal/agent/reach`), and the first tries its replica and the host. A probe of the host alone would be simpler,
but would never find replicas that are back while their host stays frozen.

| From a cut of 4 s until the last replica shows a write; one run each | ms |
| --- | --- |
| before | 11,867 |
| starts wait at the host ([host-queue.md](host-queue.md)) | 8,721 |
| and one search for each silent machine | 6,854 |
| the same, with only 4 places for starts | 8,428 |
| with 8 places, the host tried beside the replica, and no turn spent on a watch that has ended | 6,407 |

In the last run the agents began the starts 0.3 s after the power returned, and the last replica followed after 1.4 s. The rest is the drill's write.

The drill's limit is 7,000, and it is not met every time. Three later runs gave 7,872, 9,038 and 6,420, with the last replica following 2.2, 1.7 and 1.6 s after the power returned.
The starts fill the four cores, and the drill, which shares them with 750 replicas, then gets little. With a core of its own it saw each write within about 0.5 s,
but the fleet then needed 3.5 s on the other three, and the figure was 8,024.

I meant to remove the window altogether. It stays for new connections, since an agent that starts, or whose partition heals, would
otherwise begin thousands of handshakes under one timeout. Silent machines and replicas that have just been started no longer enter it.

When all of a cell's hosts lost power, the first one back was given the others' replicas. A host now takes none of a silent host's for 6 s after its own return.
Giving the silent host its whole delay anew was the other option, but could push a large replica's repair past 30 s.

## Failovers as one batch: no gain

The plan was to let all of a machine's failovers in together, in place of 64 at a time. `TestAMachinesFailoversDoNotWaitForEachOther` cuts the power
of 360 primaries, which two agents fail over, with a simulated latency of 15 ms.

| Change, each on top of the last | The last shard serves after, ms |
| --- | --- |
| none | 1,550 |
| 256 failovers at once | 1,540 |
| 6 requests in flight to the store, not 2 | 1,530 |
| 256 inspections at once | 1,530 |

Followers find a silence up to 250 ms apart, places in the window lapse, and locks and commits already share transactions. So I kept none of it.
The simulation charges nothing for processors here. A batch that shares messages might save some of those, and was not built: each replica is a process with its own connection.

## The slowest shard of a cut-off cell

In a lab with 60 shards and three cuts, nearly all shards wrote again within 1.8 s, and one or two in each run took 3 s. Their new primaries were promoted on time,
but the only follower was never told. The announcement starts a coroutine for each member, and ends when the primary answers. In a busy agent that could
come before another coroutine had run, which then found the lock released and sent nothing. The change now waits until all have sent.

| Slowest of 91 outages, each run | ms |
| --- | --- |
| before any change on this page | 3,304 |
| before this fix | 3,065; 2,991; 3,805 (the last with the fleet on 3 cores) |
| after it | 1,897; 1,782 |

The goal of 1,500 is missed. Followers were attached by 1,270 to 1,510. The rest is until the drill's write, and was not traced.

## The stampede: not met

At an eighth of its size (412 packed shards, 375 failovers), the last shard wrote 11.0 s after the store's return before these changes, and 10.8 and 11.9 s after them.

- Most of what looks like a convoy there is the drill's own wait for a processor. A bystander followed again after 10 ms at the median, and the drill's write came seconds later.
  The drill has an ordinary weight, against 31 stores, agents and hosts with nine times that, and packed replicas have their host's.
  With `--client-cores 1`, the slowest repair during the outage fell from 15 s to 0.6.
- The three cores that were then left were too few. The calm fleet used 2.4 of them, the failovers took 9.1 s, and repairs really did wait for up to 4 s.
- While they only wait for the store, agents use 1.0 cores in place of 0.45. The profile has no one cause: watches, inspections and the consoles' digests take like parts.

So four cores can't show whether the goals hold on 32. [stampede.md](stampede.md) has the runs at full size.

## On a quiet machine

Version 0.3 and `c7c4fd3` ran the return beside silent machines in turn, on four cores. From the cut until the last replica was back took 13.1, 11.9 and 12.7 s, against 5.8, 5.4 and 6.2 s.

## The full fleet on 32, 24 and 16 machines

One run each, at about `cb4bed6a`, offered 410,000 writes a second. This is what each miss was made of, by the agents' logs.

| Miss | Made of | What was done |
| --- | --- | --- |
| Two destroyed machines' replicas were replaced after 23 s on 32 machines, and 30.7 s on 24, which broke P1 | Nothing began for 15 s, not 6. Any late answers in a cell counted as a shortage, and lengthened the wait for every machine there | That rule is gone. Only the lost machine's own verdict counts |
| | The new replicas' mends then waited behind the placements still to come | Placements have a window of their own |
| A cut-off cell's slowest shard took 3.1 s | Each agent began 64 failovers at once, and the rest 0.7 to 1.6 s later, though the first had taken only 0.35 s. One that has queued must inspect its shard again | 256 begin at once. The simulation had shown no gain from that, above |
| Replicas took up to 8.9 s to return from a power cut | The four hosts came back 2.5 s apart. Each began its starts at once, and needed 3.2 to 5.5 s for 375 | Nothing |
| 1,028 mends of deposed primaries failed | They were sent to machines with no power, whose watches had yet to run out | None is sent once a machine is known to be silent |
| 58 primaries were deposed as silent on a machine with 56% steal | It had just been found starved. But only a process that the kernel shows waiting for a processor was excused | A robbed machine whose host answers gets 2 s more, unless the process is stopped. A stalled disk there does too |
| On 16 machines a killed primary took 24 s | The global store, whose members' machines had no idle time. Locks took 1 to 2 s, and twice it was down for 10 s or more. Fences took under 0.25 s | Nothing. The logs don't say whether its disks or its network were the cause |

None of those changes has been timed on the full fleet by itself.
