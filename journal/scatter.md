# With how many hosts one shares its shards

## The problem

`apply` put each replica on the emptiest host of its cell, and broke ties by the order of hosts. In cells of one size, a host then shared all of its shards with two to four others.
Its primaries can move only to those, so [a drain left one machine with 67 where most had 31](full-size-with-nodes.md#what-stands-in-the-way). The copies that replace a lost host also came from those few.

## The options

| Option | Verdict |
| --- | --- |
| The order of hosts | Two lost machines seldom share a shard, but then they share most of theirs. |
| A hash of shard and host | Not built. In a large fleet it gives a host two new partners for each replica, so nearly any two lost machines would stop some shard. |
| Fixed permutations of the hosts, as copysets have | Not built. They need cells of one size, and hosts that are all added at once. |
| **The host that shares least with the shard's other hosts, with no new partner beyond 24** | Chosen. It only breaks ties, so hosts are as even as before. A tie that leaves no choice can pass the bound. |

In a fleet of about 32 machines, most pairs in different cells now share a shard. Losing two at once stops as many shards on average as before, but it is now nearly always a few, where it was mostly none and at times dozens.
Existing shards stay where they are.

## The figures

These are computed from plans, with each lost primary's successor chosen as agents choose among equal members. Each is the most primaries on one host as a multiple of the mean, before and after the change.
`TestLossOfAHostOrACellSpreadsItsPrimaries` prints them.

| Hosts in each cell; shards | Partners | With nothing lost | Without the worst host | Without the worst cell |
| --- | --- | --- | --- | --- |
| 8, 8, 8, 8; 1,000 | 4; 18 to 24 | 1.02; 1.02 | 1.64; 1.18 | 1.27; 1.27 |
| 11, 11, 10; 1,000 | 11 to 22; 21 to 22 | 1.02; 1.02 | 1.58; 1.15 | 1.16; 1.22 |
| 7, 7, 7, 7; 3,600 | 4; 16 to 21 | 1.00; 1.00 | 1.57; 1.12 | 1.22; 1.11 |
| 4, 3, 3; 200 | 5 to 6; 6 to 7 | 1.05; 1.05 | 1.40; 1.17 | 1.14; 1.12 |
| 100, 100, 100; 10,000 | 2; 8 to 24 | 1.02; 1.05 | 1.64; 1.17 | 1.14; 1.26 |

Among equal members a lost cell was already spread, and two of those figures are worse. But members are not equal under load: one whose machine is starved comes last, so its partners take all that they share with it.
That could be half of a host's shards, and is now about a tenth. So the choice of successor was left as it is, by a hash that is weighted by idle time.

## By itself, at full size

The simdb fleet [did far worse](full-size-with-scatter.md#the-simdb-fleet) in the runs that first had this placement, on other machines. Did the placement cause that?
One machine can't tell, since the suspected cost is that of a network with more peers. The same runs show whether the mended drill and the drains behave at full size.

A model ran `full-fleet.yaml --size full --timetable` four times on the same 32 virtual machines of 8 cores, in the order of the columns. The build was `b1be8e83`, with and without the two tie-breaks that spread the shards.
Their network is tunnels, which use the machines' own cores. Times are in ms.

| | Wide | Narrow | Narrow | Wide |
| --- | --- | --- | --- | --- |
| steal over the run, %: the median machine; the worst | 1; 24 | 1; 23 | 1; 23 | 1; 30 |
| with the load alone: a round trip | 13.9 | 8.4 | 8.4 | 13.2 |
| then: cores of the tunnels and other processes; their wakes a second, in thousands | 40; 924 | 35; 612 | 35; 605 | 41; 953 |
| a write's median | 56 | 38 | 37 | 50 |
| writes acknowledged a second, in thousands | 394 | 402 | 398 | 395 |
| **P1 broken, times** | 15 | 0 | 0 | 45 |
| wrong setting, global store silent: typical; p99 | 65; 11,159 | 43; 423 | 46; 5,483 | 65; 29,168 |
| primary killed: typical outage; p99 | 447; 3,315 | 278; 4,229 | 266; 2,723 | 360; 3,036 |
| a cell cut off: typical outage; slowest | 1,099; 8,219 | 1,336; 14,329 | 1,111; 15,899 | 1,299; 6,065 |
| needless failovers | 89 | 202 | 134 | 118 |
| reports of false health that the summary lists | 15 | 0 | 0 | 18 |
| primaries moved before the load | 0 | 0 | 0 | 0 |
| P2 to P5 | held | held | held | P5 not judged, since a shard ended with no primary |

**The wide placement is taken back.** It made a round trip three fifths longer in both runs, and P1 broke only with it. It did shorten the slowest outage after a cut, and had fewer needless failovers.
A network that does not tax the processors for each peer might favour it, and a bound between 4 and 24 was not tried. The code is in `experiments/scatter`.

No drill passed, since each had needless failovers. Most came from two machines, which were losing 10 to 31% of their time just then. In the second run, 54 came from two machines that lost none, and those are not traced.
The lab made every fault that it did not skip for want of a target. No acknowledged write was found lost.
