# Short reads in a pipeline

## The problem

So that [a planned move leaves no commit in doubt](bugs/move-leaves-commit-in-doubt.md), the port gave its server one request at a time. A client that pipelines short reads, with a `Sync` after each,
then got a fifth of what version 0.3 gave it. Each read cost two wake-ups more than the server's own 30 µs.

Two things go wrong if a server has several requests when a move's grace runs out. A cancel lets the next request run, without the one that it depends on.
A termination can catch a commit, whose client then never hears of it.

## Options

| Option | Verdict |
| --- | --- |
| Make the wait cheaper, by spinning | Two hops for each read remain. Not built. |
| Let `SELECT`s go ahead, and cancel them one by one | Every outcome is known. But after a cancelled `select set_tenant(1)`, the next read would run as another tenant. Not built. |
| **Let `SELECT`s go ahead, and terminate their backend** | Chosen. Nothing runs after a termination. |

I had thought that the third leaves a commit in doubt, since any `SELECT` may call a function that writes. But in the extended protocol such a statement commits at its `Sync`, after its rows and its tag
are in the server's buffer. A backend that is terminated while it waits for its standby sends those, with a warning that it has committed. Only the `ReadyForQuery` is missing, and the port can supply that.
It passes the commit gate as any answer does. As before, a backend that is seen to be committing is not terminated at all, so this covers only the instant between that look and the signal.
A session with `client_min_messages = error` gets no such warning, so for it that instant is as it is for a statement that ignores cancels.

## The rule

A request goes ahead if it is whole, is in the extended protocol, and runs only statements that begin with `SELECT`, and if the same is true of all that the server has yet to answer.
The server gets as many as it has lately answered in 20 ms, and 128 at most. So slow reads still go one at a time, and a move's hold finds little to wait for.
Simple queries and writes go one at a time, as before. A write waits far longer for its quorum than for the port.

An overdue read with others behind it is now ended half a second later, with `57P01` and no `57014` first.

## What it gains

These are statements a second from `cases/slow/postgres-pipelines`, on three cores of a crowded machine. The builds ran one after another, each for three turns.

| Pipelines of 50, with a `Sync` after each | Version 0.3 | One at a time | Now |
| --- | --- | --- | --- |
| `select 1` | 25,604; 23,681; 31,778 | 5,302; 4,143; 5,772 | 27,523; 29,659; 30,399 |
| an insert | 930; 968; 870 | 988; 622; 1,075 | 674; 1,092; 767 |

`TestOnlyWholeReadsGoAheadAndOnlyOfReads`, `TestAnOverduePipelineOfReadsLeavesNoCommitInDoubt` and `TestMoves/pipelined_calls` test it.
