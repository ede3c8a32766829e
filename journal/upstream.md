# One way to a shard's replicas for both SQL gateways

Each SQL gateway had its own code to find a shard, rank its replicas, retry and watch for a change of role. Both let a session hang on a
[silent follower](bugs/reader-hangs-on-a-silent-standby.md), and in both each waiting session dialled and retried by itself. Package `upstream` now does all of it once.

A gateway gives it a function that begins a session on a connection. Two differences remain, as parameters. MySQL's sessions from one machine try the followers in one order,
and wait 2 s before they try the next, since a `KILL` must reach its query's follower. PostgreSQL's wait 250 ms.

## Telling a silent follower from a long report

Only the last option was built. The others fail by their design.

| Option | Why not |
| --- | --- |
| a limit on a session's silence | It ends long reports. |
| TCP keepalive | A paused process's kernel answers it, and it is not sent while a request is unacknowledged. |
| `TCP_USER_TIMEOUT` | It misses a paused process too, and it ends a pipeline whose live server has stopped reading for a while. |
| a heartbeat inside each session | MySQL's TLS runs through the gateway, and a released port would send none. |
| the agents' word, or the guard's API | Neither takes the sessions' path, and the gateway must work with no agent. |
| **connect to the database port, hang up, and wait for the guard to hang up** | Chosen. It needs no protocol or backend, and released ports already answer it. |

All the sessions on a follower share one probe. Misses are counted and not timed, so a gateway that was paused blames nobody. A session is ended between 0.76 and 0.95 of the
bound after the silence began. It is not moved: a standby's session has no ticket or survey, and MySQL's are encrypted from end to end.

The probe can't see the loss of one connection alone, as when a firewall forgets it. That is left to TCP. And a MySQL port may greet a probe before it sees
the hang-up, which added 3 to `Aborted_connects` in 12 s.

## The queue

There is a queue for each replica, term and login. Sixteen sessions have a turn, and a failed attempt keeps its turn through the pause that follows. A prototype had only that,
with one queue for each replica. These additions come from reasoning, and all but the last have a test on a simulated clock:

- Each role and database has its own queue, and a turn lapses after 1 s, so that stuck logins hold up no others.
- A primary that answers other sessions of the queue is not reported as silent.
- A far replica gets four more turns for each millisecond of round trip. Sixteen would allow only about 40 logins a second at 100 ms.

1,000 clients each wrote every 10 s through the gateway, gave a login 10 s, and connected again when they were cut off. The primary was killed. The standbys had one core,
on a crowded machine, and took 34 to 47 logins a second. Old and new ran in turn, and no acknowledged write was lost.

| | Each session retries | With the queue |
| --- | --- | --- |
| first write after the kill, s | 2.7; 1.5; 1.8 | 1.5; 1.5; 1.9 |
| longest pause of a steady writer, s | 4.4; 30.7; 3.9 | 1.5; 1.5; 1.9 |
| last late write, s | about 40 or more, when each run ended | 28; 27; 34 |
| logins that timed out | 1,537; 1,704; 1,579 | 753; 812; 954 |
| requests refused for overload | 0; 646; 0 | 0; 39; 44 |
| writes acknowledged in the first run | 8,338 | 11,847 |

The same clients took 25 to 30 s to connect in the first place. So the storm now ends about as soon as its logins can, and only a [pool](front-split.md) can shorten that.
