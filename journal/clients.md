# The client and the gateway, on inputs that nobody tuned on

`experiments/clients` runs the Go client, go-redis and `redis-benchmark` against a lab. The first two send an even mix of
`SET` and `GET` over Zipf keys, and check every answer. [figures-0.2.md](figures-0.2.md) has today's figures.

## A pipeline over hot keys was 12 times slower through the gateway

One caller with a pipeline of 1,000 got 38,000 commands a second from the gateway, and 470,000 from the Go client.
`redis-benchmark` showed 450,000 and hid it, since it sends all its `SET`s and then all its `GET`s.

The gateway held each write, and all behind it, until earlier reads of its key were answered. A primary runs commands in order,
so that mattered only after a failover, when a read is sent again and the later write may have applied. Hot keys made it a round
trip for every dozen commands.

| Option | Round trips for a batch | Verdict |
| --- | --- | --- |
| Wait at each conflict | about 70 for 1,000 commands, by the rate | what there was |
| Wait for each shard apart | those of the hottest key, about 30 by calculation | not built: it could only halve the gap |
| Do a batch's reads first, and work out the rest from its writes | 2 | not built: even with no fault, `GET flag; GET data; SET data` on one shard could see a new flag and old data |
| Give reads sequence numbers, as writes have | 1 | not built: a session would have to keep values of up to 1 MiB |
| **Send all in order, and mend only a read that was sent again** | 2 | 270,000 a second |

The mended answer is what the batch's previous command on that key left or saw. Where there is none, the key is read once before the
batch, which is the second round trip. Eight callers with pipelines of 100 went from 160,000 to 240,000, and with 3 KB values from
68,000 to 98,000. These are single runs, at a load of 50 to 100 on 32 cores.

With the mending turned off, `TestAReadNeverSeesALaterWriteOfItsPipelineThroughFailovers` failed in three runs of three.

## `drain` spent most of its time asleep

It asked for progress every 200 ms, so a drain of two primaries took 250 ms. It now starts at 10 ms and doubles, and that drain takes 60 ms.
