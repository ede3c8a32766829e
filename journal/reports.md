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

## The rules in version 0.4

| A shard is | If |
| --- | --- |
| healthy | it takes writes, every replica is vouched for and has nothing to report, the latest try at its database port got in, and it has no open fault or report |
| degraded | it takes writes, on the word of its primary or of a follower, but is not healthy |
| down | its primary says that it takes no writes, too few followers acknowledge them, they can't connect to its database port, a library keeps every new client out of it, its logins have got nowhere for 2 s, it has just been promoted and the clients that wait are not yet in, or nobody hears from it. `status SHARD` says which |
| unknown | too little is seen of it. An agent that has lost the global store also says this of a shard whose unseen members could be serving without it, unless every agent that it can't hear has a closed port |

A follower tries the primary's database port every 2 s, unless it has never reached any member's. Two failures in a row make the shard down, unless another follower gets in. A shortage of processors puts a failover off by up to 15 s, but hardly delays these reports. A follower that lacks an entry 10 s old is reported as `lagging`.

A replica's answer counts for 4 s. An agent waits for another cell for up to 700 ms, which allows for round trips of half a second. Agents greet each
other every 2 s, so a cell that is known to be silent delays a report by only 50 ms and its round trip.

`status` also shows:

- **Whether failovers can run**, and for how many shards they would wait: for a hold, a mode, the global store, an agent, or enough followers.
- **Exposed shards**, whose term is older than a [reopening](../docs/stores.md) of the global store. Until agents have renewed its term, such a shard's failover needs
  every cell's store, and all but one of its replicas. `cellmend_exposed_shards` counts them.
- **A store's members** that are down, unless the store is external. They are asked only when a report is made.
- **Builds**: how many agents, hosts and replicas run each version.

`status SHARD` and `explain` add each replica's vitals: its flow, the mean time of its syncs and commits, the bytes that it has received, and its round trips to other
members while the primary is troubled. A database's errors are in its own words, and a host's are in the evidence of the fault.

`status --if-lost NAME` sorts the shards that have a replica there, on top of whatever is wrong already.

| A shard would | If |
| --- | --- |
| go on | its primary and a write quorum of acknowledging followers are left |
| fail over | the members left allow a safe term change, no hold or mode forbids it, the global store keeps its quorum, and one of those members' cells has an agent that reaches it |
| stop | neither is so, until something returns or is repaired |
| be unknown | the answer hangs on a lagging follower, on a whole copy, on where an external global store runs, on store members that are cut from each other, or on a cell that this agent may be cut off from |

A host takes with it the agents and store members that have its machine in their address. Replicas that no agent vouches for are asked directly. If the answer depends on a store member
that is silent, the report waits up to 3 s for it. A drain is refused if any shard would stop or is unknown, or would need a failover for want of followers. It is also refused if a store needs the place because other members are down, drained or cut from each other.

A timeline says how long each term change took, and how long writes paused: from the replicas' last sign that the shard took writes to the new primary's promotion.
That takes in the detection, and any time with no agent. On an idle shard it may be a heartbeat too long. `≥` marks a pause whose start no replica knew, as when they had all restarted.

An agent reports only its own view, and a scrape asks no other process. While it doubts a shard, it merges the other agents' views every 2 s, so `cellmend_longest_outage_seconds`
counts whatever `status` calls down, through any change of term. Two agents watch each replica, and several
can see one shard-wide fault, so take the `max` of a gauge across agents; counters can be summed. An agent that restarts takes its open faults' ages from the others, and from its cell's store.

A reseed is recorded when its copy ends, with the replica's own error if it failed, and its time includes the copy. Until then
`cellmend faults` shows it as `reseeding`, with [its progress](../docs/copies.md#progress). One whose agent stops meanwhile goes on, but has no entry.
