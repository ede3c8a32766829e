# The agent: judging again, taking turns, and not drowning

## A fault is a condition

An agent keeps no queue of decisions. Each replica and each shard has a worker while something is wrong, and the worker
classifies it again before every attempt. That one choice covers the stale view after a long outage, a repair that
another agent has made meanwhile, and a hold that arrives late. What it costs showed up twice, below.

## Pacing the stampede

3,000 failovers wait for the global store, and it returns.

| How they start | Where | All taking writes | Store p99 | Replica repair p99, usual → during |
| --- | --- | --- | --- | --- |
| all at once | 11,000 packed replicas on 8 machines | 1.75 s | 121 ms | 41 → 860 ms |
| spread over 2.5 s | 12,000 processes on 96 machines, 410,000 writes/s offered | 3.2 s | 39 ms | 62 → 63 ms |

One run each, and the fleets differ, so this shows the direction rather than the size of the effect.

Our guess had been that packing transactions was the whole cure, and that the agent should then go as fast as it could.
The store was fine: 597 requests and 1.00 lock attempts for each failover. But the replicas' machines saturated,
announcements ran later than the 300 ms that cell agents wait for them, and those agents made about 2,700 mends that the
announcements would have made needless. With pacing there were 25.

A limit on how many run at once was considered and not built: its rate depends on the round trip between cells, so a
value that suits 3 ms would miss the 5 s goal at 20 ms. A start time for each shard does not.

## Slow repairs in a stampede: not the agent

With packed replicas, the slowest replica repair in a stampede was more than twice the usual. We guessed that the agent's one turn was
busy with term changes, or that the mirror's writes queued ahead of locks. Neither was so. In `stampede --size one-machine` on tmpfs an
agent used 0.3 of a core, and locks in the cell's store took 18 ms at p99 even for repairs made in the thick of it. The mend
itself took 122 ms at p99: it runs in a packed host, which has two processors for over a thousand replicas and their failovers.

Most of the reported time is not the repair at all. For the ten slowest of one run, the agent had noticed within 4 ms and was
done 2 to 11 ms later, and the probe reported 110 to 262 ms. Two things in the drill add that:

- With 3,000 probes waiting, each polled every 60 ms, so a repair of 5 ms read as 65 even before the store returned. That is mended: a probe whose replica answers
  waits a tenth of the repair's age at most.
- The drill's one process also holds the 3,000 other probes and the clients of 3,000 shards, which all reconnect together. A probe's goroutine waited
  up to 1.4 s just to start, and a mutex profile had 2,900 goroutine-seconds of waiting for the dialers' locks in 4.5 s. That is **not mended**: the timed
  probes need a process of their own. On 96 machines the crowd is shared out, which may be why the goal was met there.

| Design | Machine | All taking writes, s | Slowest repair by the probe, usual → during, ms | Replicas left behind by their term change |
| --- | --- | --- | --- | --- |
| **spread over 2.5 s** | shared, load 80 to 120 | 3.1, 3.0 | 19 → 637, 19 → 263 | 567, 358 |
| wait 150 ms for a straggler, not 5 | the same | 3.0 | 34 → 1,942 | 381 |
| **spread over 2.5 s** | slower, with nothing else on it | 4.7, 4.4, 3.8 | 181 → 2,584, 49 → 2,947, 25 → 2,598 | 1,015, 962, 926 |
| spread over 3.5 s | the same | 4.7, **5.9**, **5.1** | 25 → 2,906, 31 → 2,829, 33 → 3,300 | 532, 561, 623 |

The first run is from before the probe was mended. Every promise held in each. A longer spread gave up the 5 s goal and gained nothing, and a
longer wait for stragglers left as many behind, so both were dropped. The goal is **missed** on one machine.

## Polling for a place

At first a worker that found all 512 places taken slept for about 10 ms and tried again, so that it would never act on
an old view. With 36,000 packed replicas to start, each agent had 9,000 such workers. Up to 18,800 coroutines queued for
the scheduler's turn, the lease renewal among them, and 13,410 repairs failed because their lease might have run out.
About 200 replicas were up after 55 s, while the agent used 0.7 of a core.

Workers now queue, and classify again once they hold the place. Inspections are limited too, and a replica that its host
says is not running is asked once a second rather than every few milliseconds.

## Looking for replicas that are not there

Bringing up 12,000 replicas on 1,000 one-core machines saturated the two agents of each cell: one had made about 500 attempts to start a
replica after a minute. To get that on one machine, a cell's two agents shared one core with 14 busy loops, so each had a sixteenth of
it for 1,500 replica processes on 100 hosts. With a fifth of a core each there was no collapse at all.

We had guessed at handshakes that time out and are repeated. The profile had 5% in handshakes and 60% in `connect`. Every replica
that had never run was dialled once a second, and refused. Once that took more than the CPU there was, each dial was late enough
to start a second and third attempt, the questions to the hosts timed out behind them, and so did the probe of the cell's store. With
no word from a host there is no fault to repair, and with the store "down" no lock.

| Design | Replicas started | Fleet healthy |
| --- | --- | --- |
| every watcher asks when its own timer says | 0 after 69 s | never |
| a window of 32 questions, and no dial while the host says "not running" | 1,500 in 17 s, with 3% more attempts than replicas | 29 s |

One run each, at a load of 25 to 58. With an eighth of a core each, all 1,500 were also running 12 s after their cell's power came back.

The window sits above the transport, so a question queues before its timeout begins. A limit on dials inside the transport was set aside
for that reason: the wait would count as the replica's silence, and 5 s of silence gets a follower killed.

A silent replica must not keep its place for a whole timeout, or a dead rack would hide every other fault. Inspections used to give theirs
up after a fixed 25 ms, which is no limit at all for an agent whose every answer takes longer. A place now lapses after eight times the
usual delay of an answer, which heartbeats measure all the time. `TestWindow` has both cases. A fixed rate was not built: any
rate is too high for some machine, and too low for the rest.

Handshakes are half of what is left, and stay as they are. A first contact has no session to resume, nor has a restarted process, and
leaving out the post-quantum half of the key exchange would cost security.

Each host that registered also made the agent rank every shard of the fleet again. Only a change of peers does now.

## The cooldown counted the wrong things

Every automatic term change added to a shard's streak. A drill that killed primaries and then stalled their disks showed a
3.8 s outage where 2.0 s was usual: the kills had earned the cooldown that the stall then waited out. Only changes away
from a primary that still answers count now. PostgreSQL met the same wall from the other side: a dead server behind a live
guard looked like a wrong setting, and outages grew from 0.7 s to 5 s over ten kills. It has a row of its own.

## A host's word can be old

`chaos` seed 48 made a needless term change 0.2 s after bootstrap. The second-ranked agent still held the host's answer
from before the replica's first start, "not running", and took it for an exit. The report now counts only if it names the
boot id that is in the record.

## Two places where the term change treats an answer as lost

The rule says to copy from the highest position, and to start again if a later answer is higher. Followed to the letter
it never ends for a primary that the agent can reach and its followers can't: that primary has the longest log, and no one
can copy it. We saw this on paper, before running anything. Its answer is now fenced but not counted, if the rest cover the
record; the same goes for a source whose copy fails. Both are safe for the reason that a lost message is.

Dropping a source can leave a target with part of its entries, so step 4 also checks that a synced log has not moved.

## Reserving terms for nothing

After the global store was reopened, a shard whose cell store was also down could not get rule 6's list of replicas. Each
attempt found that out only after it had reserved a term: about 25 terms a second for each shard. An agent now remembers
the epoch, and asks for the list first.

## Two drained replicas that deposed each other

One simulation seed in a million, 283994, made 20 terms in a quarter of a second. Two of three replicas were drained, and the third was being reseeded. The drain planned on the third, as a last resort. After
the fence any record is better than none, so the other drained replica won, being sound, and was deposed before it served. No cool-down applied, since a drain adds nothing to a streak. Counting drains would have
slowed every rolling restart, and only bounded the loop. A drain now waits instead of planning on a whole copy. The same million had passed on an earlier build, whose timing differed.

## A fault that was always young, and a copy that always succeeded

An episode ended as soon as the table found no fault. A restarted guard streams while its database is still starting, so each restart of a standby that could not start ended one, and no alert on a fault's age could fire. And
a replica answers as soon as it begins a whole copy, which the agent recorded as the outcome.

| | Before | After |
| --- | --- | --- |
| that standby's fault's age, over 2 minutes | never above 4.9 s | 121 s |
| its restarts | 38 in about 4 minutes | 2 in 2 minutes |
| history of a replica with a damaged log on a full disk | 76 `ok` | 51 failures with their cause, and `ok` once it had room |

The report `recovering` now carries an episode on until the replica works, and a reseed's entry stays open until its copy ends. Three first forms lost:

| Form | Why it lost |
| --- | --- |
| keep the back-off with the age | A new fault waited for the old one's: the slowest `unproven` repair in `old-disk` went from 119 ms to 5,015. With a count of its own for the back-off, 61 and 62. |
| end the back-off only when the replica works | One that came back from a 14 s power cut, after failed reseeds, followed after 10.2 s in place of 0.19. A standing report now ends it too. |
| let the simulation judge holds when the entry is written | With a planted bug it missed a reseed under a hold whose agent died during the copy. It now judges when the agent's own part ends. |
