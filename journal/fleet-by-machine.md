# The brief's fleet, judged by machine

## The question for many machines

On one machine, `overload-goodput` and `return-beside-silence` pass. But all its hosts share one set of processors, so none can be sick beside a well one,
and it has no hypervisor that takes a different share from each. Version 0.3 carried the brief's fleet on 32 machines with hundreds of unexplained
term changes, and collapsed on 16. Do verdicts, pushed routes and bounded queues end that, and what is the fewest of 32, 24 and 16 machines that carries the load?

## The runs

Each row is one run of `drills/full-fleet.yaml --size full`, offered 410,000 writes a second, on machines of 8 cores. Version 0.3 was not run beside them. Times are in ms.
"Steal" is the hypervisor's mean share of all the machines, and of the worst. In all but the first run, a destroyed machine was cut off and left without power, so that its history could be read.

| Build | Machines; steal | Writes a second | Wrong setting, store silent: median, p99 | Primary killed | Cut: slowest | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `cb4bed6` | 32; 5%, 18% | 402,325 | 47, 153 | 227 | 3,075 | No breach, but the two destroyed machines' histories were missing. 78 failovers were unexplained. The 20 that are listed were in those machines' cell, where about 75 kills went unrecorded. |
| `cb4bed6` | 24; 5%, 24% | 397,046 | 59, 758 | 279 | 4,292 | P1 broke: replacements took up to 30.7 s. There were 330 needless failovers. A few shards were not read back. |
| `cb4bed6` | 16; 4%, 10% | 237,272 | 116, 16,037 | 23,821 | 78,000 | P1 broke, and 830 replacements never ended. Shards ended with no primary. The clients left 17 million writes unsent. |
| `dee62ff` | 32; 14%, 45% | not counted | 94, 781 | 520 | 5,915 | A machine was lost for real, and the run was ended before it was judged. |
| `dee62ff` | 24; 12%, 41% | not counted | 93, 709 | 679 | 15,688 | P1 broke, 43 outages had no recorded end, and `status` called shards healthy that took no write from a new client. It was ended during its reading back. |

No run showed a lost write, but none judged P5 in full.

Between the two builds, a rule went that delayed a lost machine's replacements by 9 s, and agents began up to 256 failovers at once. On 32 machines the median replacement fell from 18.5 s to 14.3.
All else was worse. The second set of machines had over twice the steal, so these runs can't tell that from a regression. The two builds must run in turn on the same machines.

On 16 machines a failover waits for the global store, whose members shared full machines. Its lock took 1 to 2 s and its commit 0.5 to 0.9, while each step among the replicas took under 0.25.
