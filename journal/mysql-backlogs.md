# Followers that have yet to apply

A MySQL follower applies rows again by itself, so it can have the whole log and still be far from able to serve. A model found both of these problems while measuring the product at its limits.

## A failover after a bulk update

The primary was killed just after an `UPDATE` of 800,000 rows. Its successor took no write until it had applied that, long after the old primary's server was running again.

| Option | Result |
| --- | --- |
| Wait for the old primary's restart if every follower has a backlog. | It was not built. Nobody knows how long either will take, and the old primary may never return. |
| Estimate each member's time from its rate. | It was not built. An applier shows no progress within one transaction. |
| **Fail over at once, and choose again when another member has applied everything.** | The two ways race, and the second term change took 21 ms. |

The rule is the fault `primary-still-applying`. It needs nothing of an engine but `Backlogged` and `Applied`, and the simulation runs it on simdb.
The primary that gives way has never been writable, so its server goes on applying. PostgreSQL replays its backlog within `Lead`, before its term opens, so the rule does not reach it.

## A follower that never catches up

The brake heeds only the write quorum. On a shard at its peak a follower applies about as fast as the primary writes, so one that was off for 20 s stayed that far behind.

Braking for the worst follower in the same way would stop the writers until its backlog was gone, and would let one sick machine set the shard's rate.
So the pacer measures what the writers want for one second in ten. In the other nine it lets the follower gain half of that, and never leaves the writers less than the other half.
A follower that already gains so much slows nothing. After a round in which it has not gained, the writers run free for a minute.
