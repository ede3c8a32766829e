# A busy shard was called healthy while new clients timed out

## Found by

Two outside checks ([third](../outside-checks-0.4-third.md), [fourth](../outside-checks-0.4-fourth.md)), by a model. Their clients shared the starved cores, so the records could not say whose fault it was.

## How it showed

To settle that, a lab of one shard got one core, and its clients and `status` got another. Each second, for 14 s, a new client wrote to the primary and another read from a follower.
The machine had other work too, so each row is one noisy run.

| Load on PostgreSQL | What new clients got | Called healthy, of 14 looks | With the fix |
| --- | --- | --- | --- |
| 300 clients log in again and again | logins of 4 to 10 s, or a refusal | 10 | the first |
| 85 sessions run heavy queries on the primary | `53300` after 2 to 4 s, or no connection left | 10 | the first 4. The first client to fare badly came with the third |
| the same on a follower | the same there | 4, of which 3 were the last | none |
| the first row's load, on MySQL | mostly no connection left | all 13 that were answered | none |
| 100 other processes spin on the core | logins of 9 s and more | the first; degraded in 10 and down in 3 | |

The clients were not starved: in the second row, logins to the follower from the same process mostly took 0.1 s. So the fault was the product's.
With 200 spinning processes, simdb was rightly called degraded, and its clients got in within about a second.

## Cause

Nothing measured what a new client gets. Each test stood in for that, and a busy replica passes them all.

| Test | Why it passed |
| --- | --- |
| Followers try the primary's port | They only connect, and the kernel accepts for a process that never runs. |
| Each step of a PostgreSQL login must keep moving | Every queue moved. A login passes five, and the one for storms was not counted at all. |
| The guard's trial login | It goes past the queues, and its deadline leaves out waits for a processor. |
| `short-of-processors` | It goes by the guard's own waits. The guard puts busy backends behind itself, so the report ended while the clients still waited. |

A refusal at the door, and a server with no connection left, counted for nothing. A follower's logins were not judged.

The standbys that seemed not to answer for 8 s had one more cause, which a later outside check traced. On a swamped machine a standby holds a caller that is back at once, for three logins in a row at most.
That count was reset between two tries, so a poller with a timeout of 1 s was held for good. It is now kept, and such holds count as waits.

## Options

| Option | Verdict |
| --- | --- |
| Count the storm's queue as one more step | This was the first guess. That queue lets each login go after 2.5 s, so it is never stuck. |
| Have followers log in to the primary | It costs a process for each try, also when idle, and they have no client's password. |
| **Time the real clients, from the kernel's queue until they are in** | Chosen. It costs nothing while no client arrives, and no step can be left out. |

## Fix

Package `arrival` times each new client at every engine's port. The clock stops while it is the client's turn, so a slow client or a stranger shows nothing.
The kernel says how long a connection, or its bytes, lay unread.

- A client that waits for 1.5 s, is refused for overload or finds no connection left makes its shard **degraded**, until 3 s after the last such client. `status SHARD` names the replica.
- A primary's shard is **down** once three clients in a row, over at least a second, have waited for 3 s, given up or been refused for overload. One that gets in in time ends that.

Neither is a fault, so no repair, failover or roll goes by it. No term changed in the runs with the fix.

A server with no connection left is only degraded. Its clients are refused at once, and a load balancer must still let an operator reach the reserved connections.
A wait after the password counts toward down only if the login succeeds. Otherwise wrong passwords, with `auth_delay`, could take a shard out of a load balancer.

**What is left.** With no client arriving there is no evidence, so the first to time out is not foreseen. A wait inside a gateway is that gateway's, and does not count against a shard.

## Test

`TestAPortIsJudgedByTheFateOfItsNewClients`, `TestTimeInTheKernelsQueuesCounts`, `TestAPortIsShutIfEveryStepOfItsLoginsIsSlow`, `TestARequestThatTheDoorRefusesNeverReachesTheServer`, `TestAStandbyLetsInAPollerThatKeepsGivingUp` and `TestGateway/full_standby`.
