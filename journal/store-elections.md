# Through a store's election

A repair takes a few milliseconds, but one that met a dead leader of its cell's store took 1.3 to 2.5 s in 0.1: raft's timeout, then a request
that the old leader had swallowed and that waited out its deadline. Deposing slow leaders had brought that to 470 to 620 ms. The goal was 400.
A failover has the same problem with the global store, whose lock is always taken afresh.

All figures are from three cores of a machine that other jobs had at a load of 55 to 130, one run each.

## Two designs

**Quicker elections.** A shorter raft tick was not tried: it costs idle CPU, one value can't suit both a cell and members half a second apart, and
0.1 members would keep the old one. Instead a follower whose client has waited 20 ms asks the leader and its other peers whether they run. The silence is
counted in round trips to a majority, so the wait grows by itself with distance and load. The member then fails the requests that the old leader
swallowed, if their clients have asked for that, and they are sent again at once. Late requests were already raced across members.

**A standing lock.** An agent takes one lock and a block of 65,536 seqs, and makes its own tokens while the lease lasts. It takes a later block when a
replica has a token from one. It was measured on top of the first, which the global store needs in any case.

`experiments/standing/leaders.yaml` has 1,125 wrong settings in each of three cells, and about 15 elections:

| Repair, in ms | Quicker elections | With a standing lock too |
| --- | --- | --- |
| calm: p50, p99 | 4.9, 16 | 2.7, 12 |
| members frozen: p99, slowest | 182, 225 | 13, 21 |
| members killed: p99, slowest | 108, 176 | 11, 15 |
| requests to a cell's store | 1,900 | 770 |
| cores of the 12 members | 0.27 | 0.18 |
| simulation seeds that failed, of 3,000 | 0 | 0 |

The standing lock is faster, and keeps the five promises. It lost because of holds. `cellmend hold` counts a cell as reached once its store has the hold, even
if an agent could not be told. That is sound because an agent that is cut off from the store gets no lock. With a standing lock it repairs on for up to 4 s,
and restarts the replica that the operator has just been told is theirs. The sweep did not find that; `TestAgentCutOffFromItsStoreRepairsNothingUnderAHoldThatItMissed` does.
A hold would have to wait out the lease of every agent that it missed. That is a poor trade for 170 ms at an election, when the other design meets the goal in both tiers.

It was [shipped later](repair-time.md#the-standing-lock), with that wait.

The guess had been that it would lose by placing two replacements for one replica, since no lock keeps two agents apart. Two stories written to show that did not.

## No storms

- Two followers reach the verdict together, and a split vote would cost raft's whole timeout. So a member that has asked another to stand refuses to stand itself, unless
  the two asked each other and it has the lower id.
- Each beat asks the leader afresh, so a lost packet is not a silence.
- A leader that answers within a second of its verdict doubles that follower's patience.
- 11,000 packed replicas on the three cores never finished starting. In those 216 s no follower called an election.
- With 30% of one member's packets lost, in turn, followers called one in 30 s, and the slowest repair took 142 ms.

Asking after every store's leader twice a second took 15 idle members from 0.196 to 0.213 cores. Only the global store does so now, and a second pair of labs read 0.170 and 0.180. It has a new leader about 0.2 s
after a cell is cut off, long before the failovers ask for their locks.

## Members half a second apart

A relay that delayed the members' connections showed no needless election, and three older faults, each a deadline of 1.5 s:

- A new store never formed, since a member's first question takes three round trips.
- A client could not connect to a distant member.
- With the leader 500 ms from its only follower, the store stayed down for good. A follower's read crosses twice, and may first wait for another to do so. Dialing
  also used up the request's time, so each member was given up as soon as it was found.

Dialing now has its own deadline, and a request gets up to twice as long once the store has shown itself to be far. At that distance a leader's death still costs 7 to 10 s,
in raft's own timeouts and new connections, and a client that is itself 500 ms from every member connects only just.
