# Reports that say only what is known

## The problem

`status` and the dashboard filled each gap with a guess, and each in its own way. A dead cell's last digest was counted against its shards' new terms, which gave a number of
healthy replicas that had never been true. One agent's failure to reach a replica was taken for the replica's death. `--if-lost` took every survivor to be healthy and every agent
to be able. The dashboard worked out "Failovers can run" from one store's colour. A primary served if three flags said so, with its database dead.

## What was chosen

**One test of serving.** `outage` in internal/console asks `fault.Outage` and `fault.Shard.Serving`, as the agent does. The overview, a shard's report, `/primary/` and `--if-lost` all call it. A digest
carries a replica's status only if it has something to report, so a healthy fleet's digests grew by one short string for each replica.

**Two worlds.** What can't be found out is settled once for the best and once for the worst, and a report states only what holds in both. The alternative, counting the unseen as lost, is
safe for a drain but false as a report: with the agents of three cells stopped it said that shards would stop which went on. Replicas that no agent vouches for are now asked first, so
that this common doubt does not arise.

**The forecast is tried.** A test in the simulation asks `--if-lost`, and then switches the place off: 30 states, 4 shapes, 4 places. The first version was wrong in 8 of those 480 runs, in two ways
that reading had not shown. A follower whose disk has stalled answers a status request, but can't answer a fence, so it covers nothing. And the plan counts on a whole copy to cure an
unready follower, which it may not; that is now "unknown".

**Distance is measured.** A fixed wait of 200 ms for other agents called far cells unreachable. A fixed 700 ms would slow every report while any cell is down. A wait from the last measured round
trip alone would be wrong once at each agent whenever the delay rose. So a cell gets 700 ms until one of its agents answers, and greetings every 2 s find the silent ones beforehand.

## A wrong guess

The first check of a store's members kept each one's last answer while the next question was open. In a lab, a frozen member then counted as up for 2.5 s, and `--if-lost` said that the
global store would survive. A yes is now forgotten when the member is asked again.

## Three more reports of health that were false

| Seen | Cause | Now |
| --- | --- | --- |
| A standby 34 s behind was healthy | The agent kept one old end of the primary's log, and started again when replay passed it. A follower that loses ground slowly passes each such mark within the limit | It keeps up to 32 marks, and the lag is the age of the oldest that is unmet. None of 59 looks at a standby over 15 s behind said healthy |
| With `failover-after: 30s`, a shard whose disk had stalled went on serving | The guard had one verdict, for both the failover and the report | A second flag, `primary_overdue`, goes by the default wait, and only reports read it. The shard is down after about 2 s. The same was true of a frozen or cut-off primary, which no one had tried |
| A blocked port amid packet loss was healthy for 5 s | "Closed" deposes a primary, so it needs four failures in a row with no late heartbeat, and another port seen open. Loss kept restarting that count | Any failed try puts the port in doubt until one gets in, and a shard in doubt is only degraded |

The lesson of the last two is the same: evidence that is strict enough to act on is too strict to report by. A replica that has never reached any member's port still
doubts none, or a firewall between the replicas would make every shard degraded for good.

Moving the port's tries by a few milliseconds failed an unrelated scenario, `long-commit-is-no-long-stall`. Over 300 seeds it had already failed twice: with one lossy follower in every
write quorum, the member whose probes had been luckier took over. Where the primary's own links explain a stall, a member must now be four times quicker than those. Then none of the 300 failed.
