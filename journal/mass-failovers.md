# Where a mass failover's time goes

Fifty shards that lose their primaries together took over 3 s to take writes again, against a goal of 1.6. **The goal is still missed, and so are the others for failovers.**
The promotions are over after about 1.55 s. Most of the rest is clients' logins, on full processors. Three changes below bring those forward, but the outages' own gain is within the noise.

A model made the runs, with PostgreSQL 15 on a tmpfs. Times are in ms from the fault, and a pair is the median and the slowest.
`experiments/figures/postgres-failovers.yaml` is the drill of 200 shards with its faults closer together. Its old primaries have only 3 s to return before the cut, so its figures are not that drill's.
`experiments/figures/stages` reads the stages from a run's logs.

## The stages

This is one of the two quietest of six runs of `590aa022`, on 32 cores that ran nothing else.

| Stage | A killed primary | A cell cut off | A cell loses power |
| --- | --- | --- | --- |
| the promotion begins | 52; 108 | 1,248; 2,280 | 1,770; 2,045 |
| it has ended | 139; 184 | 1,567; 2,473 | 2,091; 2,543 |
| the first client has logged in | 177; 216 | 1,885; 2,924 | 2,471; 2,791 |
| the probe's write is acknowledged | 206; 266 | 2,952; 4,272 | 3,027; 3,992 |
| of the promotion: files; recovery; transaction IDs | 26; 35; 11 | 71; 114; 35 | 88; 117; 38 |

The load alone leaves 13 to 15 cores idle. The cut takes 3 to 7 of them before any shard has failed over, and from the promotions on only 0 to 5 are idle for two seconds.
With eight cores for the clients alone, in place of the usual few, the cut's median outage was longer: 3,942, and 4,216 with the changes below. So the clients' own process is not the limit.

## The processor time

This is what six failovers added to a fleet of 24 shards, in one profile of six cores on a crowded machine. It includes what the cut cost the other shards. Only the shares mean much.

| Process | Share | Its largest parts |
| --- | --- | --- |
| clients' backends | 28% | Two fifths were parsing and planning, of which the gateway's marks and surveys are a part. |
| guards | 24% | TLS handshakes 3%, garbage collection 2%, and feeding followers their segment again 2%. |
| the guards' own sessions, and other short processes | 14% | Transaction IDs, OIDs, trial logins and checks. |
| gateways | 11% | New spare links 3%. |
| agents | 11% | Nothing stood out. |
| the postmasters' forks | 4% | |
| stores | 3% | |
| startup processes and WAL receivers | 4% | The new timeline's first segment. |

On a plain server there, a login and one write took 14 and 11 ms. With the query for marks they took 26 and 48.

## What changed

| Change | What it gains by itself |
| --- | --- |
| A caller's first eight sessions through a gateway take no [turns](postgres-fleet.md#the-storm-of-searches). | In traces, turns held logins for 1 to 2 s, and clients gave up at 2 s. One run with no turns at all had a median outage of 2,646 after the cut, against 4,006, 2,953 and 3,339. |
| Of a login's new sessions at one gateway, one reads the marks and the others wait for it, for 0.4 s at most. | Not timed alone. It saves a reading for each session that overlaps the first. |
| A shard gets no new spare links for 5 s after a term begins. | Not timed alone. They were about 5% of the profile, at both ends. |
| The server's symbols are searched without being decoded. | 0.4 ms in place of 2.0 to 2.4, three times in a promotion. |

These ran in turn, with all four changes and nothing else. Each passed, with no needless failover. The hypervisor withheld 175 s of processor time from the first run of `590aa022`, and 2 to 23 s from the others.

| Figure | `590aa022` | With the changes |
| --- | --- | --- |
| a cell cut off: median | 4,683; 2,896; 3,426 | 2,215; 2,945; 3,351 |
| the slowest | 11,157; 3,508; 4,705 | 3,856; 5,349; 4,298 |
| half of a shard's logins are in, at the median | 4,079; 3,027; 3,815 | 2,074; 2,886; 2,854 |
| a cell loses power: median | 3,655; 3,321; 3,459 | 3,300; 3,097; 3,133 |
| the slowest | 5,035; 4,705; 4,866 | 4,045; 4,986; 4,498 |
| half of a shard's logins are in, at the median | 3,900; 3,541; 3,805 | 3,134; 3,447; 3,295 |
| its slowest replica is back | 8,733; 5,018; 5,773 | 5,603; 6,062; 5,743 |
| a killed primary: median | 366; 224; 246 | 198; 228; 225 |
| a killed standby: median | 387; 201; 215 | 194; 223; 199 |

The logins came sooner in every pair, counting only those of the first 5 s. No slowest outage is shown to be shorter.

## What lost

Each is one run, beside the three of `590aa022` whose medians are in the first row of changes. Their slowest outages after the cut were 6,359, 4,272 and 4,692.

| Variant | A cell cut off | A cell loses power |
| --- | --- | --- |
| no turns at all | 2,646; 4,430 | 2,919; 3,783 |
| turns begin after the promotion, and a caller's first two sessions take none | 3,012; 4,548 | 3,004; 3,692 |
| that, with nine times the weight for a promotion's processes | 2,874; 3,961 | 2,680; 3,436 |
| that without the weight, but further logins wait for up to a second, and a machine counts as swamped at two threads a core | 2,678; 3,611 | 3,189; 4,090 |
| all of those | 2,684; 4,001 | 2,932; 3,748 |

None clearly beat having no turns. The weight did not shorten the promotion, and it needs a privilege. My first guess was that a strict order would get each caller one session early.
But a pool's request waits for the very login that it began, so a login that is put last holds a request up. With a wait of up to 2.5 s, a killed primary's outage was 2.8 s on a busy machine.

The turns and rests of clients that search were left as they are. No run here had such clients, so none shows them to be needless.

## What stands in the way

- **Logins.** Each shard has 13 to 18, and each is a fork, SCRAM, a handshake or two, and cold catalogs. Only backends that are open beforehand avoid that, and those are built only for pooled roles.
- **Late terms.** In 9 of 16 runs the last promotion after the cut began at 2.3 to 2.5 s, and otherwise at 1.4 to 1.7. That was not traced. After a power cut the median one begins at 1.6 to 2.0 s, with the lab's own killing.
- **A killed primary** is a chain with no large link: 55 ms to the term, 85 for the promotion, 40 to the first login, and 25 to the write.
- **A start** was not changed. In a profile on slow cores, the trial of the walls, the look at the log's empty tail, and the walk of the data directory each took 10 to 13 ms.
- A wrong setting's slowest repairs and a planned move's pause were not looked at.
