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

| On four crowded cores | Outage, s | The old primary's server was back after |
| --- | --- | --- |
| before | 23.9 | 6.1 |
| after | 7.4; 8.8 | 6.1; 7.2 |

## A follower that never catches up

The brake heeds only the write quorum. On a shard at its peak a follower applies about as fast as the primary writes, so one that was off for 20 s stayed that far behind.

Braking for the worst follower in the same way would stop the writers until its backlog was gone, and would let one sick machine set the shard's rate.
So the pacer measures what the writers want for one second in ten. In the other nine it lets the follower gain half of that, and never leaves the writers less than the other half.
A follower that already gains so much slows nothing. After two rounds in a row in which it has not gained, the writers run free for two minutes.

Two first guesses were wrong. A pause of at most 0.1 s could not halve the rate of 128 writers, so it may now be 0.5 s.
And one round without gain was taken as hopeless, though the follower's own return had lowered what the shard could take.

The load was 128 writers, and a follower was off for 20 s. The machine was crowded, with a steal of 2 to 14%.

| The two followers had | Build | Outcome |
| --- | --- | --- |
| two cores | no pacer | It was within 1 s after 23 s. |
| two cores | one round | It was within 1 s after 22 s. |
| one core | no pacer | It did not answer within 60 s. |
| one core | one round | Its backlog went from 27,100 entries to 25,700 in 65 s. |
| one core | two rounds | Its backlog went from 24,700 to 12,700 in 65 s, while the writers made 536 a second in place of 831. It had not caught up when the run ended. |
