# Which primaries move by choice, and where

## The problem

A move that no fault forces should do better than leaving the fleet alone. [A drain did far worse](bugs/drain-overloads-its-refuge.md) in a fleet with little to spare.

## Counting a destination's room

| Option | Verdict |
| --- | --- |
| Ask for 40% of idle time | Tried by an outside check. It mended that fleet, but is one more threshold, and says nothing of what is sent. |
| Each agent charges its own moves to the destination | Not built. Agents do not know of each other's moves, so each would spend the same room. |
| Move primaries back once the refuge is full | Not built. It answers one needless move with another. |
| **The source's verdict says what room each primary needs** | Chosen. That is its own measured cost, the lighter ones', and those of all that left in the last 5 s. Every agent reads the same figures. |

It errs toward staying, since it charges a primary's whole cost, as if all went one way. Drains in two cells can still spend the same room.

## Beside observe-only

A model ran `cases/slow/elective-moves` on six cores of a machine whose other cores were overloaded. Each line is one run, of 18 PostgreSQL shards on machines of one core.

| Trouble; writes a second | Agents | Moves | Writes at the end | Failed | Median; p99, ms |
| --- | --- | --- | --- | --- | --- |
| `tight`: 45% taken for 12 s; 1,750 | before the fix | 6 | **1,600** | **3,883** | 12; 7,969 |
| | after it | 0 | 1,750 | 0 | 4.0; 1,241 |
| | observe-only | 0 | 1,750 | 0 | 3.3; 764 |
| `hot`: one hot shard; 1,900 | after it | 5 | 2,013 | 28 | 23; 4,034 |
| | observe-only | 0 | 1,927 | 1,560 | 45; 5,687 |
| `robbed`: 60% taken for good; 600 | after it | 6 | **514** | **2,906** | 3.0; **9,059** |
| | the same | 6 | 626 | **263** | 2.5; **6,948** |
| | the same, partly beside another lab | 6 | 643 | **84** | 2.7; **7,383** |
| | observe-only | 0 | 606 | 0 | 2.4; 1,372 |
| | the same | 0 | 608 | 0 | 3.3; 2,036 |
| `stays-robbed`: the same for 100 s, with a spare host | after it | 5, and 9 followers | 600 | 0 | 2.3; **3,353** |
| | observe-only, partly beside another lab | 0 | 600 | 0 | 3.8; 1,101 |

An earlier form of `tight` had four machines and 24 shards, and did not overload a refuge. At 2,200 writes a second its p99 was 5,170 ms before the fix, 1,324 after it, and 1,931 in observe-only.
Moves for a slow disk or link were not compared.

## What still loses

**A drain off a robbed machine that just copes costs more than staying.** In the run that was traced, each switchover took 3 to 7 s. At the median, open transactions took 1.3 s and the fence 1.2 s, both on the robbed machine, with up to four moves under way at once.
The refuges were then full for some seconds, by inference with the clients' new logins. Why one run still lacked a seventh of its writes at the end was not traced.

A second model traced it further, on an overloaded machine as well. The build from before the fix does the same, so it is no regression.

| Build and mode, in `robbed` | Writes at the end | Failed | p99, ms | One switchover, s |
| --- | --- | --- | --- | --- |
| before the fix | 641 | 991 | 8,356 | 4.6 to 14.2 |
| after it | 609; 654 | 244; 508 | 6,229; 8,315 | 3.8 to 11.9 |
| patched to make one elective change at a time for each agent | 622; 627 | 0; 10 | 3,440; 5,484 | 3.0 to 5.5 |
| observe-only, before the fix (perhaps beside a build) and after it | 569; 512 | 682; 2,018 | 3,863; 8,846 | |

- The robbed machine has no idle time when its drain begins, and can tip over with no move at all. So one run of the case proves little either way.
- Most of a switchover is the hold on new transactions, which took 1.5 to 8.4 s. It waits for open transactions, and for up to 2 s for logins and gateways. All of those wait for the robbed processor.
- Every fence took 1.2 s, which is its whole patience for the old primary. That answers only once its server has stopped, which took 1.4 s in the one log that was read. The move then goes on without it.
- The deposed server recovers on the same processor, beside the moves that are still under way.

One move at a time off a machine with no idle time is the likeliest cure. It made the drain last about 25 s in place of 17, and has not been tried in the drills of sick machines.
Moving only the primaries whose clients' queues grow was not tried. `cases/open/drain-costs-more-than-a-robbed-machine` shows the loss.
