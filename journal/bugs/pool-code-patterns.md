# A pool's first reading of the code took 100 ms

A model that had not written the code found this, while it traced why a fleet with pools repaired slowly. No release had it.

A pool reads its database's code with one query, often in a new backend: after a start, and at a login to a standby whose pool has closed.
That query picked the server's safe functions with four regular expressions, and each new backend had to compile them.

It now lists names and prefixes. The rows are the same on PostgreSQL 15 and 18. These are four runs of each in turn, in ms, on 15 and a crowded machine.

| | In a new backend | Again in that backend |
| --- | --- | --- |
| patterns | 93; 90; 101; 128 | 23; 21; 22; 28 |
| lists | 15; 11; 14; 18 | 7; 5; 8; 8 |

Our first guess was that a node's one or two processors were held up. Giving each node four did not help.

In a fleet of 200 pooled shards on 32 cores, the servers had taken 16.6 cores while settings were being repaired, and now take 4.5. [The entry on nodes](../nodes.md#on-32-cores) has the repairs' times.
