# Late repairs and one needless move, by kind

The simulation found these, at about one in 25,000 seeds. Any change to the agent's timing changes which seeds fail, and most of the old ones soon passed by luck.
So each kind that was fixed has a scripted test, in `late_test.go` or `caution_test.go` of internal/lab/sim. Seed 20337595 failed in 11 timings of 12, so it serves as its own.

## Fixed

| Seed | Cause | Fix |
| --- | --- | --- |
| 20048597 | The primary had no write quorum. Another member had one, but only with a follower that needed a whole copy, in a cell with no agent | After 10 s such a follower counts, since step 3 gives it the copy |
| 20251810 | The only write quorum crossed a lossy link, whose figure looked like that of a cut | After 10 s, a link counts if a connection gets through it |
| 20189706, 32000604 | Two agents that could not succeed took turns. The one that could never saw an abandoned term, since each of its looks waited 1 s for the dead primary | It does not wait for that during another's term change. An agent that has failed twice lets each abandoned term stand for longer |
| 20127485 | A follower was left fenced in a cell with no agent, and nobody looked. The likely cause, which a script reproduces: its heartbeats passed for those of one that is still receiving a backlog | They do so for 10 s at most |
| 90521822 | Only its own cell knew of a replacement, and that cell was cut from the global store | The cell refers the shard to the others' agents |
| 20337595 | One follower's copies kept failing, and it was waited for, though another needed only a copy that its cell did not begin | A copy counts as under way only until one has failed |
| 20323651 | A follower with no source, whose cell could not mend it, was taken for one that can't get the log | It counts toward the next primary's write quorum |
| 53000303 | No agent could reach a primary whose disk had stalled, and its outage was put down to a follower that nobody mended | That holds for 10 s only |
| 43001256 | A disk was full for 70 ms. After a reopening, the term change spent 2 s asking everyone, and then moved the primary on the old evidence | The time before a second look counts from the change's start, and not from its request for the lock |

Standing back for 2.5 s after a failure had been meant to cure the third kind. But a fenced replica counts a stalled copy as progress for a second longer, and a term is abandoned only after 1.5 s more.
So the others had almost no time at all.

On real machines, a term change also gave way to a quicker one, and the agent then passed its sound candidate over as "tried". It chose a member that needed 20 s of crash recovery. Giving way no longer counts as a failure.

## Left

| Seed | Cause | Why it is left |
| --- | --- | --- |
| 20082906, 20162957, 20367883, 842030569 | Every sync takes over a second, and the shard needs two term changes or a whole copy | Each takes 6 to 11 s. Putting the second off would make the replacement late instead |
| 20142962 | An observer's disk and every store are emptied together | Nothing in the fleet remembers the observer. `cellmend apply` places it again |
| 42001225 | Every store is emptied before any host has the shard's orders, and the global store stays down | The agent can't know the holds and the mode, and rightly waits |
| 20304984 | The only follower left must take 1,400 entries over a slow link, inside the term change | It took about 25 s in the timing that we traced |
| 20334845 | A move needs the fence of the slow primary itself, and that step times out twice | Not traced further. It fails in 1 timing of 12 |
| 832005684 | Not traced | |
