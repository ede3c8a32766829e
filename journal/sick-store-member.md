# A store with one lossy or slow member

A store with a quorum stops no clock of P1. But a member that loses a quarter of its packets still answers within the timeout most of the
time, so clients stayed with it, and raft kept it as leader.

The trial: 24 shards in three cells. Each member of one cell's store, and of the global store, loses 25% of its packets each way for 10 s in turn.
Meanwhile five followers a second are misconfigured in that cell, and two primaries a second are killed. These are single runs on three cores
of a busy machine, so they compare designs and are not the product's figures.

| Design | Slowest repair | Longest outage |
| --- | --- | --- |
| leave a member only after a failure (two runs) | 1.9 s, 8.6 s | 6.4 s, 4.3 s |
| race late requests, and ask a slow leader to hand over | 9.9 s | 1.2 s |
| race late requests, and call an election (two runs) | 0.55 s, 0.45 s | 0.39 s, 0.47 s |

## Racing, not a shorter timeout

A short timeout can't tell a slow member from a slow store, and would turn every write to a slow store into an unknown outcome. An empty request
that was sent later, through another member, and is answered first does tell them apart: both pass through the same log. So only that moves a client.
The driver never repeats the write itself: a late copy of a lock request could take the lock after the other had been refused, and only the store's code can clean that up.

## An election, not a handover

The guess was that etcd's own transfer of leadership would do. All eight attempts in that run timed out after a second. The leader must bring its
successor up to date and then tell it to stand, over the very link that is failing, and it drops every proposal meanwhile. The two followers also
each proposed the other, and each request cancelled the last. That was worse than doing nothing.

Now the follower tells the successor to stand, with the message that the leader would have sent. Raft is safe under an election at any time. If the
successor's log is behind, the follower stands itself. Followers take turns by id, since one slow request alerts them all at once.

A follower never proposes itself first. If only its own link to the leader is bad, the old leader would find it slow in turn, and the lead would swing
between them. The third member is well placed for both.

## Blips

With the global store cut off from its clients, or its members from each other, for 1 s in every 3.5, or with each member frozen for 3 s, the three agents that were looked at
counted it as down 10 times in all before, and never after. Killed and restarted, it is down until it has a leader again, as before.

## The rules in version 0.4

| Who | Notices | Does |
| --- | --- | --- |
| a client | a request has taken 80 ms more than twice its best | sends an empty request to the other members, and moves to one that overtakes it. A lock or a commit that it left behind is sent again at once |
| a follower | a client's request has taken 20 ms; in the global store, also twice a second | asks the leader and its other peers every 20 ms whether they run. If a majority answers five times and the leader never, another member stands for election, and the follower logs `the leader is silent` |
| a follower | a client's request has taken 80 ms | pings its peers, which sync a file before they answer. If for 0.4 s the leader takes over twice as long as a majority would, and a majority finds the same, the quickest stands for election, and the follower logs `the leader is slow` |

So a dead or frozen leader holds a request up for about 150 ms, or 250 ms if the agent was talking to that member: 100 ms to be sure
of the silence, and the rest to notice, vote and send again. The store does not count as down meanwhile. Between cells, add about eight round trips; raft's own
timeout of 1 to 2 s remains as the limit.

A store whose members are all slow or far apart keeps its leader. After leaders have changed in quick succession, a slow one is left 1 s, doubling up to a minute. If a leader that was replaced answers within a second, that follower waits
twice as long next time, up to 800 ms, and forgets one such mistake every 10 s.

With your own etcd only the first row applies. A dead leader then costs etcd's `--election-timeout`, once or twice, and you must move a sick one yourself.
