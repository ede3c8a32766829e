# The baseline controller

`experiments/baseline` is cellmend's own agent behind four adapters. Sharing the classification and the repairs means that a difference
in a drill comes from those alone.

| Adapter | What it does |
| --- | --- |
| network | Turns held status requests into polls, one each sweep of 1 s |
| cell store | Lists the cell's replicas each sweep; with `--list-per-shard`, every cell's for each shard |
| replica lock | Takes the shard's global lock |
| global store | Sends each lock and each commit as a request of its own. It hides outages from the agent, so no backlog is ranked or paced: a failover that finds the store down tries again after 250 to 750 ms |

It keeps cellmend's record watch, quick redial, 128 failovers at once for each agent, and the 200 ms between agents for a new fault. All favour it.

## What was wrong with it at first

- It kept the ranked and packed failovers, so it was no baseline for the stampede. A store adapter that unpacked each request would still have had
  the packer's bound of two in flight. So the store's bounds became options, which only the baseline sets.
- It took no orders from the lab, so `agent-loss` and `do-no-harm` could not run on it. Nobody knew until the whole bench was run.
- In `followers` it seemed to restore an emptied disk in 1 s with the store down. The drill had waited for a healthy target until the store was
  back. The bench now marks such a run, and the plots leave its figure out.

## Side by side

`cellmend bench --rows discovery,convoy,stampede --baseline bin/baseline`, at the one-machine size on tmpfs. Each figure is one run, on 32 cores that other
work had at a load average of 28 to 190, so the counts are firmer than the times.

### `discovery`: 450 shards, 1,500 replicas, eight agents

| | cellmend | Baseline | With `--list-per-shard` |
| --- | --- | --- | --- |
| Records read in a quiet 10 s | 0 | 30,000 | 36,055,875 |
| Cores meanwhile: agents; cells' stores | 0.19; 0.21 | 0.63; 0.27 | 6.1; 10.2 |

One agent's sweep with `--list-per-shard` reads shards times replicas: 675,000 records here, and 43.2 million at 3,600 and 12,000. Here a sweep already took
1.5 s and not 1. Listing one cell costs little at this size. Both variants sweep throughout, which swamps their figures for an agent's start and an inspection.

### `convoy`

| Wrong settings on one shard | cellmend | Baseline |
| --- | --- | --- |
| With no lock held: p99 or maximum | 8.9 ms, of 1,041 | 1,004 ms, of 125 |
| While a switchover holds the lock | 7.2 ms, of 1,059 | 5 of 9 not repaired in 30 s, so P1 is broken |

The baseline has few samples because a broken follower can't be broken again. Its switchover failed too, probably because its target's repair needed the lock that it held.

### `stampede`: 3,000 failovers, packed replicas

| | Goal | cellmend, three runs | Baseline, three runs | With `--retry 2s` |
| --- | --- | --- | --- | --- |
| All taking writes, ms after the store's first | 5,000 | 3,133; 3,159; 3,094 | 3,189; 3,598; 3,675 | 4,100 |
| Store request p99, ms | 50 | 10.7; 11.6; 9 | 525; 441; 481 | 624 |
| Lock attempts for each failover | 1.2 | 1.00; 1.00; 1.00 | 9.6; 9.8; 9.4 | 9.6 |
| Slowest replica repair in the stampede, ms | twice the usual | 741; 816; 256 | 3,442; 4,077; 4,053 | 3,312 |
| Slowest one before the outage, ms | | 13; 26; 19 | 998; 998; 1,007 | 999 |

The guess was that plain retries would swamp the store and miss 5 s, as they did in [admission.md](admission.md). They did not: with syncs free, the store
took 43,000 requests in place of 5,000 and finished nearly as soon, since cellmend spreads its backlog over 2.5 s on purpose. What rank and packing bought here is a store that
stays quick, by a factor of 40. The baseline's lock attempts include those for replica repairs, which take the same lock; a longer pause did not lower them.
On this busy machine cellmend too missed the goal for replica repairs.
