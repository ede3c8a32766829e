# Timing a pause

## The problem

The history stopped its clock when a term was announced. MySQL applies its backlog after that, so an outage of 28.5 s read as 23 ms.
The steps covered only the last attempt, so a wait for the global store was in the figure and in no step.

A true figure is known only after the term change has ended, perhaps minutes later. By then the agent may be dead, or the term over.

## Options

Only the last was built. The others were set aside by reasoning.

| Option | Why not |
| --- | --- |
| The term change waits for the first write. | It would hold the shard's lock, and keep out the failover that a stuck primary needs. |
| The entry is written once, when the figure is known. | An agent that dies meanwhile loses the whole entry, and nobody sees the failover during the outage. |
| The clock stops at the first client's write. | An idle shard has none, and the write path would have to note it. |
| A separate entry says that writes resumed. | Every reader and webhook would have to join two entries. |
| The entry is written at once, and again under the same id. | It was chosen. It costs one more background write to the cell's store, and a status request that the primary holds. |

## How it works

- Every engine already says when a new client could commit (`State.Opened`). The primary's guard keeps the time from getting its record until then.
- The entry keeps how far into the pause the primary got its record. The sum needs no wall clock, so any agent can work it out, at any time in that term.
- The announcement tells each replica how long writes have been paused. If no replica hears that the term took writes, the next term change counts on from there.
- The shard's worker puts each stretch of its time down to what it waited for. What it did not see is `detection`.
- A planned move counts from when the primary began to hold new transactions. Before, it counted from the fence, and left out that hold.

## Measurements

Each is one run of a lab on two cores, which other work shared. The writer rests 10 to 20 ms between writes, and must connect again.

| Engine | Event | A writer waited | The history |
| --- | --- | --- | --- |
| MySQL | failover during a table's rebuild | 5.7 s | 5.5 s |
| MySQL | a longer one, with the agent killed after 2 s | 14.1 s | 14 s |
| MySQL | the same, with a second failover before any write | 16.4 s | 16 s, of which 6.6 s in the earlier term |
| PostgreSQL | killed primary | 0.41 s | 0.32 s |
| PostgreSQL | switchover | 0.43 s | 0.33 s |
| PostgreSQL | switchover behind an open transaction | 2.45 s | 2.4 s |
| PostgreSQL | killed primary under a hold | 5.6 s | 5.6 s, of which 4.7 s for the hold |
| PostgreSQL | frozen primary | 2.4 s | 1.4 s; the writer's own timeouts were 2 and 3 s |
| simdb | frozen primary | 1.08 s | 1.1 s |

The cost to a failover could not be told from the noise. The change adds nothing under the lock, and asks the primary only after the release.
These are a writer's median waits on simdb, in runs made in turn on crowded cores. The later build had other changes too.

| Primaries killed | Before | After |
| --- | --- | --- |
| one, ten times a run | 44, 46, 54 ms | 42, 61, 57 ms |
| 8 at once | 0.44, 0.89, 0.61, 0.56 s | 0.54, 0.49, 1.23, 0.71 s |
| 15 at once | 3.86, 1.52, 1.34 s | 1.52, 2.24, 1.97 s |

## The write rate

The dashboard's rate is the growth of the primary's index between two answers to its watcher, so no write does anything more.
The bytes that followers receive would have given one unit for all engines, but they count copies and catching up too.
