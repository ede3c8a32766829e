# What the fixes since 92c9a090 cost

`92c9a090` and `6c18cfbe` took turns, three times each, on an idle virtual machine of 32 cores. simdb's data was on its disk, and the others' on a tmpfs.
Its processors waited 10 to 76 s for the physical host in each run. Every drill passed, with no needless failover. No run is left out.

```sh
experiments/figures/measure headline postgres-40
cases/slow/postgres-switchover
cases/slow/postgres-throughput --loads TPC-B --no-gateway --rounds 1 --seconds 3
cases/slow/mysql-throughput --round-trips 0 --clients 32 --rounds 1 --seconds 3
```

| Milliseconds, unless said | `92c9a090` | `6c18cfbe` |
| --- | --- | --- |
| `headline`: a wrong setting with the global store down: median | 6.0; 5.2; 5.3 | 5.7; 5.1; 5.5 |
| p99 | 210; 12; 13 | 17; 12; 15 |
| a killed primary's outage: median | 44; 58; 41 | 54; 57; 54 |
| slowest of 521 | 105; 154; 139 | 144; 174; 155 |
| `postgres-40`: a wrong setting: median | 17; 17; 16 | 16; 17; 18 |
| slowest | 22; 23; 25 | 25; 41; 40 |
| a killed standby: median | 168; 173; 169 | 219; 207; 214 |
| a killed primary's outage: median | 182; 175; 203 | 227; 234; 243 |
| slowest of 16 | 250; 250; 272 | 287; 318; 276 |
| a cell cut off: slowest | 1,516; 1,622; 1,711 | 1,698; 1,704; 1,687 |
| the replicas' cores under load | 4.8; 4.7; 4.7 | 5.9; 5.7; 5.8 |
| a PostgreSQL switchover's pause: median of 9 | 145; 161; 160 | 185; 187; 197 |
| TPC-B at the port, as a share of plain synchronous replication | 0.46; 0.52; 0.48 | 0.42; 0.44; 0.42 |
| the same with 2 ms between cells | 0.54; 0.54; 0.52 | 0.28; 0.28; 0.30 |
| MySQL's writing transactions a second | 3,491; 2,963; 3,297 | 2,742; 2,858; 2,612 |
| those as a share of usual semi-synchronous replication | 0.61; 0.63; 0.64 | 0.49; 0.57; 0.58 |

A PostgreSQL failover or switchover of a small shard takes 30 to 50 ms longer. TPC-B loses an eighth of its rate, and nearly half where cells are 2 ms apart. MySQL's writes lose a sixth.
The fixes were not timed apart. The likely cause of the lower rates is that [each write's count of rows is now confirmed](bugs/deposed-primary-counts-rows.md).

Large shards, whose promotion now reads every changed file, were not timed here.

The later fixes were timed only in `postgres-40`, with `6c18cfbe` and `e8f11aec` in turn. All six runs passed. A killed primary's median outage was 213; 211; 229 ms before, and 244; 230; 193 after.
The replicas took 5.5; 5.7; 5.7 cores before, and 5.8; 5.6; 5.6 after.
