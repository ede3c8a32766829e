# A shard was called serving while no new client could write

[The outside checks](../outside-checks-0.4.md) saw `status` call a simdb shard serving for 5.8 and 6.7 s with no write, and `/primary` give 200 over a second
before a promoted PostgreSQL server's first write. Their records were not kept. Reading found five causes, and each has a test. Which of them those runs met is not known.

| Cause | Now |
| --- | --- |
| A shortage of processors adds up to 15 s to a guard's timers, so that a slow primary is not deposed. Reports went by the same timers | They allow 0.25 s of that slack, through the flag that a long `failover-after` already had |
| One follower tries the primary's port for both. If it was cut off, the other began only at its next look, 1.9 s later. Then four tries had to fail, as for a failover | The other tries at once. Two failures are enough for a report, unless another follower gets in |
| A promoted PostgreSQL server served once its first entry had a quorum. A first login still needed the lease, the sharing of the access rules, and the pass over its database's sequences | The guard does those itself, for the usual database, and reports `shut_out` until then |
| Nothing watched real logins. With 40,000 sequences in a database, they waited for 27 s and more | Each step at which the guard can hold a login is counted. Once logins have waited there for 2 s and none has got past, the primary reports `shut_out` |
| `/primary` left out two of the tests that `status` made: `shut_out` and `out_of_room` | Both call one function |

The rule for logins goes by progress, so a storm that is being worked off is no outage. It counts no wait for a client, or a stranger who stopped in the middle
of a login could have a shard called down.

The supplied HAProxy file ends a server's sessions when its check fails. For a primary that only takes no new client, that would end the work of those who are in, and keep out the
operator who must drop a slot. So that 503 has words of its own, which the file accepts.

**Those five were not enough.** The recorder (PostgreSQL 18, `--at-once 3 --seed 421 --seconds 120`) showed nothing on four cores. On two, beside other tests, the old build broke
MON-2 3 times and MON-8 21 times. With the five fixes it broke them 5 and 103 times. In the span that I traced, other clients' writes took 1 to 5 s and a new client's over 6 s, so
no step stood still. Since then the start of a process counts as a step, and a new primary with clients waiting is not serving until one has got in.
With that and [far cheaper failovers](../postgres-failover-time.md), one run on the two cores broke no rule. The fleet also crowds them much less now, so that run does not show which change did it.

**What is left.** A shard whose logins and writes all crawl, but keep ending, is still called degraded, though a client with a short timeout gets nothing done. An idle primary that is cut off from followers which are very short of processors is reported only after their slowed heartbeat, of up to 10 s.
A write that waits there is noticed sooner.

## The copy that was thrown away

A copy noted whether its source led before it waited for the source's server, and compared that at its very end. Now it waits for a promotion that is under way, and notes the role after that.
A promotion during the backup ends the copy at once, and one after the backup only adds to its log.
My first guess was that PostgreSQL refuses a backup that spans a promotion only at its end. A test showed that it checks before each file.
