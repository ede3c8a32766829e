# Ladders, caution and takeover: judging by progress

## The problem

Version 0.1 repaired a fault that it knew by name in 30 ms. Faults reproduced from outside showed how much lay beyond the names: a rack of hung followers took 74 s, a
host that came back with an empty disk was never repaired, and a primary with 1.5 s syncs was called healthy. The simulation had missed them all, since it looked
for recovery only after its faults had ended. [oracle.md](oracle.md) has the judge that was built for this, by someone who had not seen the new agent.

The causes were few. The table returned one fault, so a blocked one hid the rest. One back-off served every fault of a replica. The only escalation was from a mend to a restart.
Budgets counted attempts, not failures. And a second agent waited 5 s, then waited for a lease.

## One course for each fault

Each fault now has its own attempts and back-off. The alternative was to reset one shared back-off whenever a remedy "succeeded". That was dropped on paper: a start
succeeds as far as its host knows even when the process then dies, so a crash loop would never have backed off.

A mend restarts a stream, and so hides a stall for a while. With one episode for each unbroken fault, such a follower would have been mended for ever and never
restarted. Faults marked `Relapses` keep their course for a minute after they were last seen. Wrong settings don't, because a drill that breaks the same follower again and again must be repaired at once each time.

Replacement is the last rung of nearly every ladder, and runs beside the others, by time and not by count. It is the only remedy that does not depend on knowing the cause, and
it destroys nothing: the original stays until its replacement has caught up. A database that does not start is left out, since a mistyped setting is no reason to move data.

## Caution

| Design | 33 hung followers on one host | A release whose replicas never come back |
| --- | --- | --- |
| a budget of attempts (0.1) | 74 s | 16 killed at once, then 16 a minute |
| **four trials, widening by one for each success; failures use the budget** | 5.8 s, of which 5 are the silence | 4 for each agent every 3 s up to the budget, then one at a time |

We first meant to tell a failed trial from a slow one by whether the replica was advancing. That needed a notion of progress for every remedy. A trial now lapses after 3 s and is
counted as failed, and a replica that comes back later is refunded. Large copies therefore borrow from the budget, and never hold a place.

## Takeover

The second agent needs to know whether the first is advancing. Three designs were weighed.

| Design | For | Against |
| --- | --- | --- |
| heartbeats between all agents, 20 a second | a dead agent is known before any fault | 140 calls a second for each of 8 agents, for ever; and an agent whose changes are all lost answers them |
| a timer alone | no messages | under a mass fault both agents do all the work |
| **the replica's token, and a question only while waiting** | the token shows that a change arrived, whatever the first agent believes; the answer tells a queue from a death | the first fault after a death waits 100 ms |

Only the last was built. With an agent whose changes are all lost, the slowest of 40 repairs went from 12 s or more to 257 ms. Counting a rival's tokens as attempts had a
gain that we had not planned: both agents stand on the same rung of a ladder, so a takeover does not begin again at the top.

## Moving a sick primary

A threshold on commit latency would move the primary of every overloaded shard, and then move it again. So the agent forecasts each member's commit time from measured
syncs and round trips, and moves only for a gain of four times. Commits that are over eight times the primary's own forecast are put down to load. A saturated
process is slow to answer probes too, which looks like a slow link, so after one such move only the disk is believed for a minute.

## What the oracle found in the first version

Of 6,000 seeds 73 failed, in these kinds.

| Counterexample | Cause | Cure |
| --- | --- | --- |
| every disk takes 1.5 s for a sync; the shard goes through 18 terms and never serves | a promotion took longer than the second allowed for it, and a fence longer than the time to seize its lock | every such wait adds five of the quorum's sync times |
| the same, and the primary is deposed for a stalled disk | a change of several syncs passed the 2 s | a stall counts only once it is four times some other member's sync |
| a primary's setting is wrong, and its cell has no agent | followers relayed only trouble that stops writes | any relayed trouble is looked into |
| the only follower misses an announcement, and its cell has no agent | no fault had a remedy | after 15 s a term change, whose announcement mends it |
| one follower is left in an open term, and its cell has no agent | no other cell had cause to look | a primary that misses a member for 5 s is cause |
| large packets from the primary are lost, and the follower that a new quorum needs is unproven | forecasts counted only proven members | a term change proves them, so they count |
| an observer's host returns empty | its registration vanished, and no record names it | the agents that watched it remember it |
| an abandoned term is cured by an agent that can't reach the primary, which is moved though it serves | "keep it if it can" | that agent leaves it to one that can |

We had expected the duel between seizing agents to be ended by doubling the wait for each abandoned term. It was, but a term that commits resets the count, and with slow disks each did
commit, only to be taken for a failed promotion. The back-off was sound, and the evidence was wrong.
