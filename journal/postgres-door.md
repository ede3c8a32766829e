# Bounding a request's wait at PostgreSQL's port

PostgreSQL shares its processors among all the statements that it has. `cases/slow/postgres-overload` offers a primary twice its capacity through 80 sessions, with a `statement_timeout` of 1 s. It then did 0.29, 0.33 and 0.18 of the useful work that it can.
With a door at the port it did 0.65, 0.78 and 0.71. Those are three runs of each in turn, on three quiet cores that the whole lab and the clients share. I had set 0.8 as the goal, so that is a miss.
Between 6% and 17% of the answers still came late, and I did not trace the rest.

## Why it is not simdb's rule

simdb refuses at once whatever would be late. Here a refusal can break a program that worked, however slowly, and statements differ a millionfold in cost. So a request first waits, for up to 2 s, and only while backends are short of processors.
Patient clients then see no error unless the queue is that long.

| What I tried first | What happened |
| --- | --- |
| The bound stretches with the time of a request that had little ahead of it | Under sharing, later arrivals slow that one too. The bound rose to its most, and nothing was held. |
| Requests that are given up count toward the pace | The server seemed quick, since it got rid of so many. In the unit test 0.01 of the work was useful. Now wasted work closes the door down to its least. |
| Six requests for each processor at least, and every refusal ends its session | 0.75 and 0.39 on crowded cores. Each refusal cost a login. |
| Three, and a refusal is an ordinary error unless the request may hold a `BEGIN` | 0.58 and 0.79 on the same cores. |

A failed `BEGIN` is so rare that a client may not look, and would then commit its statements one by one. I considered having the server fail the transaction itself, but the port can't tell a prepared `BEGIN` without parsing SQL.
So a refusal keeps only a session that has never said the word, and a workload of explicit transactions still pays a login for each.
