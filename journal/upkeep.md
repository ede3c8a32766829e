# Rolling, rebalancing and removing

Routine work took a command for each shard or host. The options below were weighed by argument, and only the chosen ones were built.

## Where a roll keeps its place

| Option | Why not |
| --- | --- |
| a job that an agent runs | agents keep nothing, and would need a new stored format, a lock and a takeover for it |
| a file beside the configuration | it could be resumed only from that machine |
| each process's uptime | a host whose command had not run would look done after any crash |
| the reasons of its own drains | chosen. A hold is in every store already, and so is its release. One that is in force also keeps a second roll out. |

A host that someone else has drained keeps that drain, so the roll can't mark it, and does it again on `--resume`.

## Evening out primaries

Moving a primary only to a host that leads two fewer can stall, when the fullest host shares no shard with the emptiest. So that rule runs first, since it is linear, and
a search for chains of moves finishes. A test compares the result with every possible choice on small fleets.

## Removing

Agents put back whatever a store seems to have lost, so deleting a key removes nothing. A removed host is therefore marked, in its own key, which it overwrites if it starts again.

A flag in a removed shard's spec would not do: a host retires a replica only under a record with no place for it. So a removal is one more term, whose record has no
members and the highest generation. The existing fault `surplus` does the rest, and no spec can bring the shard back.

## Certificates

Noting the certificates seen in handshakes would cost nothing, but connections between parts stay open for weeks, so the alert would outlast a renewal. Agents make a new connection instead.

## A check and its effect in one step

Three commands exited 0 with a false claim. Two drains passed one safety check, `remove` left a shard taking writes while two cells had no agent, and `roll --resume` took an
earlier roll's marks for its own.

| Option for drains | Why not |
| --- | --- |
| a lock in the global store | a drain works today with that store down, and a lease does not stop a paused holder |
| write, then check again and withdraw | the refused drain is in force for a moment, and moves primaries |
| agents tell each other of drains under way | a report waits only 200 ms for an agent, so two could still miss each other |
| compare-and-swap on a counter, in a quorum of the stores | chosen. The first store is written alone, so a loser has written nothing |

The counter was first a key of its own. Real stores refused it: an agent may write only holds in another cell's store, and a store's member of the last release would go on refusing.
So it has the form of an ended drain, with a scope for each store, since agents copy holds between stores. The same step takes the version that a roll last saw, which is how it leaves an operator's drain alone.

`remove` was built with no fence, since no later primary needs the last writes. But a client that is told of a commit needs it. Fencing after the commit would leave no
record of the cohort to try again from, so it fences first and is refused if a write quorum is out of reach.

A roll's end is now a mark too, and it suggests `--resume` only once it has made one. A new kind of hold would be a cleaner place for marks, but `--exec` may be what upgrades the agents.
Going over the other commands found four more of the kind: a drain returned while an earlier term change was about to choose its host, and after someone had ended it; an agent that had not read its store reported an empty fleet
to `drain` and `roll`; and `replace` looked for a replacement only before it took the lock.

## How long writes paused

The dashboard added the repair's time to the agent's own knowledge of the fault. It gave 7.5 ms for a pause of 1.1 s, and 967 ms for one of 18 s in which the agent had restarted.
Adding the silence timeout would mend only the first. So each replica now keeps the time of its last sign that the shard took writes, and the term change asks them.
A follower may have been cut off long before the primary died, so only those with the longest log count. In the simulation the figure is within 0.1 s of the truth for a kill, a freeze,
a cut, a stalled disk and a full one, with and without 18 s of no agents.

## Room for a copy

Hosts could publish their free space in the cell's store, but that is a write for every host every few seconds, and two agents would still choose the same disk at once.
So the request to place a replica carries its size, and the host, which sees every request, books the space or refuses. A shard's first replicas have no size, and book none.

## Two flaky tests

The test of a bad setting gave the roll 3 s, and under load the server had not yet failed by then. A roll now stops by itself once a restarted database has kept failing for 5 s, so the test needs no timeout.
The test of cells gave a command to an agent that had just started, which refused it since it had "not reached" a store. Such an agent now waits for its first try.

The runbook's tests also started all their labs at once, whatever `-parallel` said, since each script is a parallel subtest and frees its parent's turn. On three cores, 72 store members took
two and a half of them. With one lab for every two cores the whole takes no longer. That run then showed a drain that was refused just after a restart, since the replica's watcher had yet to reach it again, so a roll waits that out.

## The steps of a roll in version 0.4

The roll takes the first host whose shards can each do without it, so one degraded shard delays only its own hosts. There it:

1. restarts one follower as a trial, if the host has primaries. A primary's database may restart as it steps down, so this finds a bad setting before a drain would;
2. drains the host, and waits if that is refused because a shard can't do without it. With `--exec`, which may reboot the machine, the stores' quorums count too;
3. runs `--exec`, if that is given, once it has made the drain's check again;
4. restarts the replicas, four at a time, and never two of one shard. After `--exec`, or with no trial, one goes alone first. Each restart is made under the replica's cell lock, and only while its shard has a write quorum without it;
5. waits until every replica that it has restarted plays its part, and undrains the host.

A roll that stops says why, and whether to add `--resume`. That works from any machine, since a roll keeps its place in its drains' reasons. It does the unfinished host again,
and then the rest, and with `--expect` any host that still has a replica of another version. It is refused if the latest roll has finished. A new roll begins at an unfinished host too, and takes no other while that one must wait.

| If | The roll |
| --- | --- |
| `--exec` fails, or a replica does not come back after the drain | stops, and leaves that host drained. No new roll begins until you resume this one, or give it up with `cellmend undrain HOST` |
| the trial fails, or a shard can't do without any host that is left | stops, and leaves nothing drained |
| a shard is held or in the mode `observe-only` | stops there, since no agent would bring its replica back |
| you drain its host meanwhile | leaves your drain in force |
| you undrain its host, or begin another roll | stops |

## Measuring it

```sh
make build && go run ./experiments/pggateway -upkeep 100
```

This runs `pgbench` through a gateway on each of 100 PostgreSQL shards. It changes a setting and rolls the fleet, loses a host and removes it, loses a cell, and rebalances.
It prints each step's longest pause in any shard's writes, and checks that the balances add up.
