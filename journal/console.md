# The console: reports that work in an outage

## Where a fleet-wide report comes from

An agent watches only part of its own cell, and the one place that all cells share is the global store, which is
down exactly when a report is wanted. Three designs were weighed, and only the last was built.

- Agents write summaries to a store. That puts steady writes on the stores, and a report would be blind to any cell
  whose store is down.
- The command asks every agent and merges. It has no memory, so a cell that is cut off would vanish, and the
  dashboard would need the merge a second time, in JavaScript.
- Any one agent asks the others, merges, and keeps each one's last answer.

A last answer is no use if nobody asked before the cut, so agents also ask each other about every 15 s. Those
answers are kept compressed, and decoded only for a report. The same exchange carries holds, so one that was given
inside a cut-off cell spreads when the cell returns, with the global store still down.

Repairs wait while the console has the agent's turn, and the transport encodes an answer with the turn. So a digest
travels as bytes inside its answer, and is built, encoded, decoded and merged outside the turn. One report on
12,000 replicas costs the eight agents about 50 ms of CPU in all (`BenchmarkOverview`, with scripted agents). Its
profile has no single hot spot. What a report adds to a repair's time was not measured.

## Frozen agents

The first version waited 200 ms for every agent, every time. Medians and maxima in milliseconds, with 12,000 packed
replicas, the global store silent and five of eight agents frozen, on a machine with a load average near 135:

| Report | Wait for all | Wait only 50 ms for an agent that was late last time |
| --- | --- | --- |
| `status` | 404, 430 | 147, 346 |
| `explain REPLICA` | 497, 564 | 110, 128 |
| `history` | 364, 369 | 121, 141 |

`explain` had paid twice, since it asked the whole fleet which shard a replica belongs to. It now looks in the
records first, and asks only for an observer. A late agent's call stays open, and its answer makes it prompt again.

Later runs of the same script, under more load from other work, were slower all round: the dashboard opened in 0.4
to 0.6 s, then 0.6 to 0.9 s, then 0.9 to 1.2 s. `contain: strict` on its tiles gave 813 and 792 ms against 823 and
975 ms, which is within that noise, so it was not kept.

The client greets all agents at once and takes the first good one, so a frozen agent costs it nothing. At first any
ready agent would do for a report. But an operator who can reach both sides of a partition would then see either side
at random, so it now prefers an agent that reaches the global store.

## Holds

`hold` promises that nothing runs once it returns, so it must wait for an agent that is finishing a repair, and must
not wait a minute for one that is frozen. A greeting with a 1 s limit tells them apart.

Holds are ordered by a version that starts from the wall clock. A hold from a fast clock, which no store took, would
then outrank a later release. So an agent first asks the others for the newest hold that they know, and gives its
order above that (`TestAReleaseOverrulesAHoldFromAFastClockThatNoStoreHas`).

A drain is judged as if the place were switched off, together with whatever is drained or unreachable already. Two
drains that are each safe can take two of a shard's three replicas.

## Bugs, and what found them

- **The list of faults was drawn as `[object HTMLTableElement]`.** An array was nested one level deeper than it was
  flattened. The browser test passed, since it checked the heading and the holds. A screenshot showed it. The same
  screenshot showed that 748 rows would bury everything else, so like faults are now grouped.
- **A primary with `apply` off was shown as degraded.** A screenshot with 112 misconfigured primaries raised the
  question of whether they take writes. Tried one setting at a time: with `ack` or `fetch` off they do, and with
  `apply` off every write times out. Such a shard is now down, and counts toward the outage alert.
- **A replacement was missing from its shard's report.** With two of three replicas lost, accepting the loss needs a
  replacement to make up a write quorum. It is in no record, and has no primary to name it, so an agent in another
  cell did not list it. Found by following the runbook by hand. Each cell's agents now add the replicas that only they
  know of, and the refusal says to `replace` first.
- **The warning told the operator to stop the old primary even when it was not among the waived.** It could have
  been the only survivor. Found by reading the output.
- **The first HAProxy test did not show what it claimed.** HAProxy starts with every server up, and the failover came
  before the next primary had been marked down, so it was never marked up. The test now waits for both followers to
  be marked down first.
- **A cell cut off just after a start had no last answer.** The runbook's test waited 90 s for `STALE` and got "no agent
  has answered": the first unprompted exchange came 7 to 22 s after a start, and the only reports before the cut had
  gone to agents inside the cell. An agent now asks after about 250 ms, and again at doubling intervals until all have answered.
- **`drain` of a cut-off cell went to an agent inside it,** which saw every other cell as lost and refused. A failover ends about
  2 s after the cut, but a probe of the global store takes up to 2.5 s to fail, so that agent still greeted the command as one
  with the store. Its greeting now says otherwise once it has had no answer for 1.5 s.
- **`replace` was refused with "another agent holds the lock".** A replica that needs replacing is usually in the middle of a
  start that keeps failing. The command now waits up to 10 s for the lock.

One run of the runbook's test failed when `replace` was refused because its cell's store did not answer. The machine
then had a load average near 1,000, and its disk was stalled. The test was not changed for that.

## Alerts against a real Prometheus

Besides `promtool`'s tests, Prometheus scraped a lab with the global store frozen, one cell's store killed, another's
agents frozen, a primary killed, a host and two replicas kept down, and a webhook receiver that refused one notice.
Nine of the twelve alerts fired, and none while the lab was quiet. All but `WebhooksFailing`, which looks back 15
minutes, had cleared 25 s after it was healed. `RepairBudgetSpent`, `FaultNeedsOperator` and `HoldForgotten` were not
provoked in that run. Every query of the Grafana dashboard returned data; it has not been opened in Grafana.
