# A thousand hosts

## The problem

An idle host with three packed replicas took 14 thousandths of a core. On eight cores, 400 of them took 272 s to start, and 500 never did.

## What changed

| Cost | Cause | Change |
| --- | --- | --- |
| two fifths of an idle host's time | A library parsed all of `/proc/stat` with `fmt`'s scanner, four times a second. | The host parses the few numbers that it needs. |
| a start that grew by the square of the hosts | The configuration lists every host. The lab parsed it twice for each, once in a serial loop, and each host did so twice. | The lab does not parse it again, and a host does so once. |

Fitting a host's runtime to its load, as a guard's is, was not tried. Its scheduler and collector had a quarter of its time, but the governor would add a wake-up each second.

## What it gains

A lab of 160 hosts and 480 packed replicas started on four cores, with the builds in turn. The machine was shared, and compilers ran on those cores during some of the runs.

| | Before | After |
| --- | --- | --- |
| until the stores take writes, s | 10.4; 17.1; 19.1 | 7.4; 6.9; 7.0 |
| until the lab is up, s | 28.0; 41.1; 64.2 | 38.5; 21.2; 24.1 |
| a host without its replicas, thousandths of a core | 4.6; 4.3; 8.7 | 3.1; 3.8; 3.3 |

`drills/thousand-hosts.yaml --size full` ran once on 32 cores, with 1,000 hosts, 3,000 packed replicas and 1,000 writes a second. It kept every promise.

| | Measured | Goal |
| --- | --- | --- |
| from the start to the first write, s | 40 | |
| a wrong setting's p99 with the global store silent, of 1,500, ms | 23 | 100 |
| `status`, timed by hand, ms | 393; 324; 431 | 500 |
| cores: hosts; their replicas; agents; stores | 5.6; 7.9; 2.4; 2.2 | 2 for the hosts |
| memory of the hosts, GB | 15 | |

A host still parses a file that lists all the others, and its cell's two agents each ask it twice a second.
