# Routes by watch, and useful work under overload

On 16 machines the full fleet fell to a third of its load. After 400 ms with no answer, each client connected to every member of the shard, so lateness made handshakes, which made lateness.

## Method

A drill of 150 shards on four cores, offered 24,000 writes a second for 20 s, with 30 primaries killed. Other jobs filled the machine's other cores, and at times these too.
The stores' own cost, for the same work, went from 0.27 to 0.50 cores between runs, so **only large differences mean anything**. Each figure is one run, and every run that ended is listed.

## Each step, on top of the one before

| Step | Acknowledged a second | Median write, ms |
| --- | --- | --- |
| before | 6,493 | 4,742 |
| a watch, and a budget for searches (with tests running beside it) | 8,862 | 5,313 |
| one core of the four left to the drill's clients | 20,183 | 1,984 |
| ticks that double, and refusal by age | 13,545 | 4,915 |
| the drill starts its requests with no goroutine | 23,828 | 106 |
| the client gathers calls behind a late one | 19,521; 22,549; 22,928 | 524; 215; 221 |
| no refusal of what one commit carries | 18,403; 19,176; 21,542; 21,311; 22,320 | 637; 926; 352; 322; 394 |

We expected the budget to be most of the gain. On these cores **the drill's own clients were the limit** from the second row on: they filled their core, and up to 38% of the writes were never sent.
No earlier report showed that. With no core of their own, ticks of 56 ms and gathering, it was 12,647, and 45% unsent.

Longer ticks gained nothing that we could see: fixed at 28 and 56 ms they gave 20,183 and 18,960, and with gathering, at 56 and 112 ms, 19,750 and 19,602. The clients were the limit in all four.
They are kept on an earlier trial with no core for the clients, in which 112 ms gave 16,676 against 8,232 and 11,452.

## As the load doubles

| Offered a second | Each call its own write | Calls gathered |
| --- | --- | --- |
| 24,000, with a goroutine for each request | 13,545 | 22,550 |
| 24,000 | 23,828 | 19,521 |
| 48,000 | 25,843 | 36,125 |
| 96,000 | 43,112 | 55,262 |

Gathering won three times of four. These runs waited for the answer. The product waits about 100 ms at most, so that a path which has become long still carries a pipeline.

## Finding a frozen primary

A search also tells the followers how long the primary has been silent, which spares an idle shard up to 0.6 s.

| Option | Verdict |
| --- | --- |
| Search after 3 s | It doubled the useful work in a trial, and found every frozen primary later. |
| Only watch | An idle shard's frozen primary is found 0.6 s later, and nothing works with no agent. |
| Only a budget | A lone failure is as quick as before. A frozen machine's idle shards are not. |
| **A budget, and the other complaints through the agents** | An agent has connections to its cell's followers already, and passes on one complaint a second for a shard, however many clients send it. |

A client follows three agents, where one was planned. A cursor is one agent's own, so turning to another after a cell is cut off would cost a timeout and a whole list, at the worst moment.
The second and third begin with no list, and take their changes ten times less often.

## Refusing by age

A primary used to admit 4,096 requests whatever their wait. It now always admits 64, and otherwise refuses a request whose age and expected wait pass the bound.
The age is the kernel's, of the newest byte read, so it is never too high, and it is asked for only while answers are late.

At first the bound followed the time of batches with under 1,024 requests ahead. On a full machine a hot shard then refused a twentieth of the load, though all of it fitted in one commit.
The bound now follows batches with up to 4,096 ahead, and so can reach its 2 s there. That did not measurably lessen the refusals, which were 4% to 13% of the load afterwards, mostly the primaries'. We have not found out whether those are needed.

**What is left.** While the cores are full, a killed primary's shard takes no write for 1.7 to 6.6 s at the median, against a goal of 0.4. Each step of its failover waits for a processor.

## On a quiet machine

Version 0.3 and `c7c4fd3` ran the overload in turn, on four cores. They acknowledged 2,987, 10,313 and 9,905 writes a second, against 23,984, 23,779 and 21,827.
The median write took about 9 s, against 151, 150 and 196 ms. Only the newer drill gives its clients a core of their own, so that is part of the gain.
