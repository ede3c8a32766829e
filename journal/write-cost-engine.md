# The PostgreSQL engine's share of a write

A write cost about 3,000 µs of CPU, of which the guards took 1,900. The first goal is 1,800. And the replicas of a new fleet took 70% more processor time on `8501e6a8` than on `92c9a090`, for no known reason.

This entry covers the engine's side. **It won that back in a small fleet, but took only 7% off a steady write, and the goal of 1,800 µs is not met.**

`cases/slow/write-cost` gives these figures, and `cases/slow/write-costs-more-than-plain-postgres` sets them beside plain servers. All are for PostgreSQL 15 on virtual machines, with 60 writes a second for each shard unless they say otherwise.

## The 70%

The first ten seconds of `drills/postgres-fleet.yaml` show the rise in a small fleet too. These are the replicas' cores from 4 to 10 s into the load, for 16 shards at 320 writes a second on a tmpfs. The builds ran in turn, on six cores of a crowded machine.

| Build | Cores |
| --- | --- |
| `92c9a090` | 1.15; 1.07; 0.99 |
| `8501e6a8` | 1.33; 1.42; 1.37 |
| the later fixes, with the followers' direct appends and the spare's longer rest | 1.31; 1.23; 1.40 |
| **that, with all of this entry's changes** | **0.95; 0.93; 1.01** |

So the rise was 28% here. In an earlier sitting, on fuller cores, `92c9a090` took 0.95, the later fixes alone 1.61 and 1.63, and those with most of this entry's changes 1.16 and 1.26. The fleet of 200 shards was not run again, and a try with 50 gave no figures, since I had allowed each run too little time.

The suspect was the reading of every page after a start. That was wrong: it was nearly over by then. In a profile, the scrubber took 1,969 samples, of which 1,744 were in listing and measuring files, and about 100 in reading pages.

After any write to a table's file, the scrubber's next turn surveyed every file to find which had changed. A new cluster has 900, and each costs two `stat`s and an `open`. The turn then rested for 50 times as long as it took.
So the allowance of 2% of a core was no ceiling for large servers, but what every replica with a growing table paid, and 600 replicas can pay 12 cores.

| Option | Verdict |
| --- | --- |
| Rest for longer, or check less often on a full machine | Not built. Damage would be found later just where machines are in trouble. |
| Make the survey cheaper, with one `stat` for each file | Not built. It would save about a quarter, and still grow with the number of files. |
| **Survey only the files that can have changed** | The guard already hears each write from inotify, and knows from the log which files the server has changed. |

A turn now surveys the files that were written, those that the log has changed since the checkpoint, and those that the last turn left unread or in doubt. It surveys everything whenever that list might be short: after a start or a change of role,
when a name changes, after a checkpoint, while writes are too many to hear, and in each minute's sweep. A promotion, a copy and a backup survey everything, as before.

One thing is found later. A write that makes no event, as through a hard link elsewhere or a mapping, now waits for the sweep. It did so before too, but only on a server that wrote nothing else.

Cheap turns would have come every 50 ms, and so have used the same 2% to read one hot table again and again. A routine turn therefore comes only on a beat of 500 ms, which is about as often as a full survey and its rest allowed.
On a large shard the beat can lengthen a rest of over 2.5 s by up to half a second.

## What each change gains

Each build has the changes above it. A fleet had 20 shards on six cores and ext4, and took 1,210 writes a second through a gateway. Four fleets ran at once on a 32-core machine, three times.
Rows marked A ran together, with 2 to 17% stolen by the hypervisor. Rows marked B ran together, with 0 to 2%. **Compare a row only with those of its letter.** None has the followers' direct appends or the spare's longer rest, which came at the same time.

| Build | | All, µs | Primary's guard | Followers' guards | Switches | Primary's calls |
| --- | --- | --- | --- | --- | --- | --- |
| before | A | 2,491; 2,571; 2,596 | 843; 885; 904 | 798; 814; 851 | 36.6; 36.3; 36.9 | 60; 66; 62 |
| survey what has changed | B | 2,252; 2,359; 2,381 | 781; 813; 827 | 688; 710; 704 | 36.3; 36.4; 36.4 | 56; 58; 60 |
| pause the early read, if under half is idle | A | 2,328; 2,587; 2,433 | 779; 873; 809 | 700; 782; 770 | 35.4; 35.7; 35.8 | 51; 56; 55 |
| count before looking for a crowd | B | 2,143; 2,272; 2,330 | 712; 735; 741 | 658; 704; 713 | 35.5; 35.5; 35.8 | 45; 44; 44 |
| feed by the amount | A | 2,319; 2,501; 2,405 | 757; 803; 791 | 726; 762; 737 | 35.3; 35.3; 35.6 | 40; 53; 41 |
| raw calls in the relay and the gate | B | 2,150; 2,147; 2,256 | 682; 685; 701 | 684; 689; 693 | 33.4; 33.3; 33.3 | 42; 43; 40 |
| wake only waiters whose conditions hold | A | 2,290; 2,458; 2,352 | 717; 755; 741 | 716; 788; 739 | 33.5; 33.5; 33.9 | 40; 39; 39 |
| read a record's head in place | B | 2,147; 2,237; 2,245 | 678; 691; 698 | 673; 713; 696 | 33.6; 33.6; 33.2 | 42; 41; 40 |

The differences within each letter give these gains in the guards. They are good to about 20 µs.

| Change | µs | Notes |
| --- | --- | --- |
| survey what has changed | 80 | |
| pause the early read | 45 | It also saves 0.8 switches. With the threshold that was chosen in the end, a machine as idle as these saves nothing. |
| count before looking for a crowd | 45 | On a machine with many waiting threads, each guard read all of its server's titles five times a second. MySQL's guards get this too, unmeasured. |
| feed by the amount | none seen | A standby that was 128 KB behind was then fed twenty times a second for 4 s. No shard here wrote that fast for long. In the first seconds of another sitting, the WAL receivers took 67 and 140 µs before, and 54 after. |
| raw calls | 40 | It saves 1.9 switches, which were the runtime's monitor. Its first version [lost a relay's first bytes](bugs/relay-loses-its-first-bytes.md) on crowded cores. |
| waiters, and heads in place | none seen | I expected 10 each. They stay because they do less, and since the waiters can no longer miss a brief state. |

## The early read

Reading a commit from `pg_wal` hides the server's sync behind the followers', and costs the guard a wake-up.

- **Turning it off on a busy machine would lose two checks.** The guard times a primary's syncs from the early read to the stream, so a slow disk would have looked instant. And the early read tells of a bulk load before the stream does.
  So it only pauses, for up to 500 ms after two quick syncs, and never while syncs take 10 ms or more. My first version paused however slow they were. A bulk load that begins in a pause is noticed that much later.
- **Half idle was the wrong threshold.** At 60 to 70% busy it saved 2% of the CPU, and the median write went from 3.3, 8.1 and 5.1 ms to 4.2, 11.1 and 6.3. An earlier trial at 74 to 88% busy had the median fall from 14 ms to 8 without the early read.
  It now pauses only when under a quarter is idle. That threshold lies between two measurements, and was not itself swept.

## Where it stands

With the followers' direct appends and the spare's longer rest too, 16 shards on six cores took 2,413 µs and 25 switches for a write. Plain servers took 1,743 and 27, and 2,141 behind PgBouncer. That is one run on a crowded machine.

What is left is flat. A guard wakes with cold caches, so reading a few fields under ten locks takes 8 µs, and no function of the engine's is worth much. The prices are from profiles, at 1,250 µs for all three guards.

| What | µs | Why it is still there |
| --- | --- | --- |
| `State`, five or six times for each write | 45 | The guard wants only the log's positions. That needs a narrower call in `engine.Engine`, and one in `engine.Gate`. A cache inside the engine would make a term change's answers stale, so I built none. |
| the primary's write to its log, and the monitor that it wakes | 45 | It is the last ordinary system call on the path. A raw one would freeze the guard on a stalled disk. Writing behind would leave a killed guard's log short of its witness, until `pg_wal` refills it. |
| each minute's sweep: the survey, the measuring and the walk for strays | 30 to 70 | One walk could serve all three. Profiles caught it unevenly. |
| the gate's look at the server's memory and log | 30 | Mapping that memory needs a privilege that most replicas lack. |
| the port's reading of a backend's libraries, for a gateway's surveys | 20 | It is bounded for each gateway, and the backends pay more for the same surveys. |
| pulses, the log's upkeep, probes, and the count for a crowd | 45 | A pulse could be left out while commits show that the disk works, but the lab stalls only the guard's own files, so nothing would test that. |
| Go's poller, and the loops' own | 150 | The primary still wakes four times for a write: the request, the stream, the acknowledgement and the answer. |
| the WAL sender, and the backend's sync and second sleep | about 400 | Only an asynchronous commit, held at the gate, removes these. It also removes one of those four wake-ups. |
