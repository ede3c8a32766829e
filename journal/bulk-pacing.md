# Bulk loads that hold up nobody for long

Three bugs were open. One session's load held reads for [4 s over links of 2 MB a second](bugs/bulk-load-outruns-its-pauses.md), and sixteen held them for 23 s. A primary on slow links was [not moved under a load](bugs/bulk-load-keeps-far-primary.md).
A load that drew from no sequence was not paced at all, so every commit waited for all of it.

A backend makes about 400 KB of WAL in a millisecond, and such a link takes a fifth of a second over that. So each millisecond in which a writer runs unwatched counts.

| Change | Slowest read, s: one session at 2 MB a second | Sixteen at 4 MB a second |
| --- | --- | --- |
| before | 3.7 | 23 |
| All writers are stopped at once, and those that hold a lock are then stepped one at a time. The lead is 1 MB, and easing is paid for by what the quorum takes | 2.8; 2.5 | 3.0 |
| A writer is watched from the instant that it is let go, and not 5 ms later | 1.3; 1.5 | |
| A step is 50 µs. The guard's threads have a millisecond of timer slack, which I had overlooked | 2.7; 1.5; 1.3; 1.4 | 2.0 |
| The lead may fall to 256 KB, and grows only after two quick pauses in a row | 1.4; 1.4; 1.4; 2.0 | 2.9 |

These ran on three crowded cores. What is left is an overshoot of about 2 MB in one cycle out of six. I take it for the guard's thread waiting behind the backend that it has just woken.

The pacer now goes by all the WAL that is ahead, and no longer searches the server's buffers for draws. That removed its special look at half-copied records.
A paused writer may hold the lock by which its table is extended, so one is eased every 2 s however slow the link is. With no write quorum for 3 s it lets a load that has not drawn go on, since no commit would gain by the pause.

MySQL puts a transaction in its log only as it commits, and a large value is one entry on any engine. Neither can be paced, so later commits still wait for the whole of one.

## Slow links, or full ones

| Evidence | Verdict |
| --- | --- |
| The kernel's least round trip | It knows nothing of a delay in a proxy, or in the lab. |
| The least of recent probes | A steady load keeps a thin link's queue full, so there is no quiet instant. |
| **The primary makes such an instant** | It sends no entries, lets those under way arrive, and times up to three confirmations. |

It does that only while it is slow, under a bulk load, and its round trips alone would explain it. The next comes twenty times as long after as the probes took.
With 150 ms added each way it was moved after 6 s, where it had not been in 30. One run took 19 s. By the code, the figure was forgotten whenever commits were quick for a moment, so it is now kept until the next is due.
