# Beside Patroni 5.0.0

`go run ./experiments/patroni --clusters 1` ran once at `cb4bed6`, on eight cores and a tmpfs, while other work filled the machine's other 24.
Patroni came from its repository's development branch. The "cores" in brackets are the whole machine's, and so say nothing here.

```
tps in each run (median ms, cores)     cellmend                          cellmend-lease                    patroni-quorum
insert returning a serial, clients: 1  [672 1322 1042] (0.96, 24.3)      [1116 889 605] (1.12, 24.4)       [2430 1668 1348] (0.60, 25.2)
tpcb-like, clients: 16                 [2044 1777 1579] (9.00, 27.2)     [2253 1821 1978] (8.09, 27.2)     [3575 4129 3707] (4.32, 27.9)
one read, clients: 16                  [12895 16029 22291] (1.00, 26.8)  [23127 36679 36003] (0.44, 27.9)  [78161 86581 101988] (0.18, 28.9)
seconds: median (slowest)             cellmend     patroni-default      patroni-fastest
killed                                0.22 (0.27)  22.47 (28.61)        22.07 (22.57)
frozen                                1.31 (1.32)  27.91 (31.67)        23.89 (24.25)
server-killed                         0.19 (0.19)  10.03 (15.03)        2.85 (3.21)
standby                               0.07 (0.10)  7.06 (8.63)          0.23 (0.83)
standby-store-down                    0.10 (0.10)  8.07 (1 unfinished)  0.40 (1 unfinished)
writes lost/acknowledged              0/2605       0/3937               0/3743
idle node: thousandths of a core; MB  6.1; 41      2.3; 52              9.0; 52
```

cellmend fails over 15 to 100 times as quickly, and mends a standby three times as quickly as Patroni does at its fastest.
It loses on throughput: clients get about half of Patroni's writes, and a fifth of its short reads, or two fifths with `reads: lease`.
Those shares are worse than a quiet machine's, since here the port competes with the server for eight cores. An idle node also takes more processor time than Patroni's at its defaults.
