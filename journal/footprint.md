# Does a long run stay flat?

Two readings of a 30-minute `chaos` run gave 718 and then 1,163 MB of private memory, most of the rise in the stores' members, and 515
and then 632 MB of disk. That could have been a leak or warming up. Every drill now takes up to 120 samples.

## What to measure

| Choice | Taken | Passed over |
| --- | --- | --- |
| Memory | `RssAnon`, from `/proc/PID/status` | Private pages from `smaps_rollup`, which walks the page tables and counts mapped files |
| Disk | Blocks allocated | File lengths: a store's database is 16 MiB long from its first second, and mostly a hole |
| Goroutines | One question on the lab's control socket, which every process now has | `/metrics`, which only agents serve |
| The figure | The last third's median over the middle third's | Peaks: goroutines jump by a quarter during an outage, so a peak says which fault a sample hit |

The first reading's own rise, were it a straight line, would give a growth of 1.15. `chaos` allows 1.1, a limit set before the runs below.
The figure is for the whole fleet, so a leak in one small kind can hide in it. The report shows each kind too.

## What grew

| Suspect | Evidence | Outcome |
| --- | --- | --- |
| The measurement | At the end of a run the cells' 12 members had 554 MB private and 342 MB anonymous. etcd maps its database with `MAP_POPULATE`, so on a tmpfs a restart fills in all 16 MiB: 201 MB for 12 | Not memory. It now shows as disk, and stops once each member has been restarted |
| Warming up | The first reading was at 20 s. Go's heaps take about 5 minutes to reach their size | The first third is left out |
| etcd's log in memory | The top of a member's heap profile: 1.4 MB of 3.5 MB gained in 12 minutes | 1,000 entries are kept for a lagging member, not 5,000 |
| etcd's log files | None filled in 30 minutes, but five of 8 MiB would have stayed | Two are kept |
| An agent's own history | 0.5 MB in 12 minutes | Left: it stops at 10,000 to 12,500 entries |
| A cell's history | 0.2 MB of index in 12 minutes | Left: it stops at 10,000 entries |
| simdb's logs | Level at about 100 MB after 5 minutes | Only because `chaos` empties disks. Otherwise each log fills to its 32 MiB |
| Hosts, gateways | Under 0.1 MB between profiles | Nothing |
| The checker | `drill check` peaked at 32, 39 and 44 MB on histories of 1, 15 and 30 minutes | It keeps 128 terms for each shard, which these runs only just fill |

The guess was that etcd's log was most of it. It was the smaller part: the change took the cells' members from about 335 to 310 MB late in
`chaos`. With no member restarted, they gained 29 MB from minute 7.5 to minute 12.5 before it (with heap profiling on), and 10 MB from
minute 15 to minute 25 after.

The replicas' disk fell a little late in a run, which looked like the load dying away: a key is retired after a write of unknown outcome.
It was not. Every two minutes had between 10,078 and 10,356 writes of values.

## Restarts hide leaks

`chaos` kills an agent about once a minute and a cell's member every two, which would hide a slow leak in either. So it was also run without
the three steps that kill agents, cell stores and hosts. [measuring-0.2.md](measuring-0.2.md#long-runs) has both. There agents' memory
grew 6.5% from the middle third to the last, as their histories filled. At that rate of repairs they take hours to fill, and no run was that long.

etcd compacts only once a member has run for the whole retention, 5 minutes. A store whose leaders keep restarting sooner compacts late.
After 30 minutes of `chaos` one member of each cell had 2 to 4 MB in its database, so this was left.
