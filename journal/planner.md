# One judge and one planner

## The problem

Each failing seed had added a branch. A term change was steered by a `Wish` of 23 fields, some of which it rewrote after the fence. Candidates sorted on 15 keys, and a
second classifier decided from one replica whether to look at a shard at all. Some shards that could have served did not:

- A plan swapped one member. With three followers lost at k=3, no single swap gave a write quorum, so three replacements ran and nothing was written.
- A primary alone in its cell was never replaced, since a swap needed a primary and a failover needed the swap.
- A move whose new host died waited for ever.

## Decisions

**A plan is a list, made once.** The other way was to call the planner again on each set of answers. That is what `Wish` did, and why the term change had to know which
wishes to drop after the fence. With a list, the fence only admits the options marked as fallbacks, and every step asks one question: which is the first option that these answers allow?

**A team is tried only if the one before it is impossible.** Offering every team at once would fence replacements in each ordinary failover, and might wait for a whole copy that the old cohort did not need.

**Other cells' replacements are listed only by a cell whose own is not enough.** Listing them for every blocked shard would read four stores for each, during just the outages in which stores are weakest.

**What has been tried is in the agent's memory, not in the record.** Every watcher sees each record and its cause, so they agree on the primaries that were blamed. An
attempt that failed is known only to its agent, so another may repeat it once. It replaced a rotation that was worked out from the record's streak.

**The judge takes the gravest word of any replica.** We first meant to judge by quorums, and to take unheard members to be like those heard. On paper that put a parked follower
beside a sound primary among the things that wait 5 s. So the outcome errs toward looking, and whether a shard serves is still a test of a quorum, in the same file.

**Followers that acknowledge are reseeded in order of name.** Two cells share no lock, and a check of the quorum alone lets both go at once. Each counts the ailing ones before it as gone.

## Results

One run each on real processes, on a busy machine. At 0.2 none of the three ended while its fault stood.

| Fault | Now |
| --- | --- |
| three followers' hosts lost at k=3 | writes after 7.8 s, of which 6 are the wait for the hosts |
| a lone primary that won't start | writes after 15.3 s, of which 15 are its time to come back |
| the new host of a move dies | the first `remove` finishes |

**It is not smaller.** The change added 1,116 lines and removed 771, tests apart. We had guessed that the 15 keys would fold into five. They became one table of twelve drawbacks and four
tie-breaks, since nearly each stood for a real fault. The new teams, the reasons and the memory are most of the growth.

A first primary outside `prefer-cells` had two possible causes. At bootstrap a replica that was slow to sync or to start lost to one that was not. And on a start of 75 shards on two
cores, 6 to 9 were found not leading a second after their first commit, and the primary was then blamed. Neither counts against a new shard's primary now. Four such
starts, two of them on 0.2, put no primary outside its cells, so the fix rests on those causes and on unit tests.

[oracle.md](oracle.md#what-the-planner-fixed) has the failing seeds.
