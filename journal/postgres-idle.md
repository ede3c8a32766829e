# What an idle PostgreSQL replica costs

In 0.3 an idle replica took 64 thousandths of a core and 88 MB, where a plain server takes 0.3 and 13. So 600 of them would fill 38 cores
before the first write. The goal was 4 thousandths, and 15 MB more than plain.

Figures here are thousandths of a core for each replica, server included, unless they name a part. They are from 4 shards on 3 cores of a
busy virtual machine, on a tmpfs. There a wake-up of a process that does next to nothing, such as the background writer's, costs 45 µs.
So the goal allows about 90 bare wake-ups a second, and 0.3 made a thousand.

## Everything that an idle replica did

| What | In 0.3 | Serves | Now |
| --- | --- | --- | --- |
| probe, planned afresh | 100 ms | a hang in 2.5 s; wrong settings; the guard's role in 0.1 s; replay's position | a glance every 0.5 or 1 s, and a prepared probe every 2 s; the log, the WAL and the receiver's replies tell the rest |
| ping, a fork | 500 ms | a hung postmaster | only if `/proc/PID/wchan` does not show it waiting for its sockets |
| five scans of all sessions, on a primary | 500 ms | held commits in 2.5 s | one scan, and only if there are clients and no commit has passed |
| trial login, two on a primary | 2 s | failing logins in 3 to 11 s; a locked catalog; a lost library | after a client's login fails or waits, or another sign; and in each sweep |
| every process's title and state | 2 s | a frozen process in 6 s | states only |
| count of busy backends | 200 ms | a crowd does not starve the guard | only if there are enough backends for one |
| four audit queries, and the access rules | 1 s | alerts within a few seconds; a standby's rules in 1 s; making way for `DROP DATABASE` within 5 s | on news; every second while the users have slots or subscriptions; making way every 2 s while there are clients |
| walk of the data directory | 10 s | its size; links and others' files | when a stray may have come; each minute while files change; else every 10 minutes |
| essential files, maps, and a list of databases | 500 ms | a removed file in 1 s, lost rights in 0.5 s | on news |
| size of every file | 1 s | a shortened file | those that were written; all after a checkpoint |
| accused pages | 500 ms | a bad page in 1 s | on the log's line |
| `pg_hba.conf`; `postgresql.auto.conf`; `pg_replslot`, on a primary | 100 ms each | each enters the log in 0.1 s | on news |
| the note and the collation libraries; drift; copies of the settings | 1 s each | found in 1 s | on news |
| slots' mapping files | 500 ms | slots follow a failover | only with slots |
| archive's arrears, and its settings | 200 ms; 1 s | an alert after 10 s; the end of an archive | 500 ms while it lacks nothing; on news |
| room, on a primary | 100 ms | writes stop before a disk fills | 500 ms with over 2 GiB free |
| the disk's pulse | 500 ms | a stalled or full disk | the same; 1 s on a standby with room |
| trimming the log, and a look for the directory | 500 ms | | 2 s while the log stands still; 50 ms after a removal |
| the WAL receiver's reply, through the system call gate | 1 s | nothing: it also replies when it has written, synced or replayed | 10 s, PostgreSQL's default |
| pace of bulk writers; the lease | 25 ms; 250 ms | | asleep; rides on the heartbeats (statement-cost.md) |
| heartbeats; the guard's monitor; a try of the primary's port; two agents' requests | 600 ms; 1.9 s; 1.9 s; 2 s | a silent primary in 1.05 s, a closed port, a silent replica | unchanged |

## The design

Polling 4 to 30 times less often had been tried. It gave 21, and found everything that much later.

Rewriting each check as a handler of events would make every missed event a fault that is never found. So each check keeps its code and its pace,
and only its rest changes (`child.Lull`). It sleeps if it found all in order and has had no news for a second. That second matters, since most events
come before their effect: a commit is in the WAL before it shows, and a reload is logged before a backend acts on it.
A check wakes half of its pace after the news, which was its mean delay before. Waking at once would read a half-written `pg_hba.conf`, and would put a trial login in the way of the repair that caused it.

There are two nets under that. Every check runs once a minute, at a phase that depends on the process. And while inotify is not working, every check polls as before.

The watch shares the one inotify instance that a server had for removals: 600 replicas and 200 primaries already take 800.
Writes now go to the same queue, and a lost removal would matter. So after 256 writes it stops listening for them, and all files are measured as before.

## What each part gains

Each row is the whole build with one part taken out, on PostgreSQL 18. The builds ran in turn, only twice each, for 12 s idle and 10 s loaded, beside another lab.
The first row was run earlier, beside the tests. Whether a sweep falls in a window moves an idle figure by about 0.5.

| Build | Idle | Its wake-ups a second | Its MB | At 20 writes a second |
| --- | --- | --- | --- | --- |
| before | 76.5; 65.2 | 1,069; 1,043 | 104; 99 | 111; 101 |
| **all** | **4.6; 4.4** | 33; 36 | 41; 42 | **22.3; 22.5** |
| no check sleeps | 36.8; 36.5 | 165; 182 | 43; 42 | 57.1; 54.6 |
| the runtime is not tuned, and has no ballast | 6.3; 5.6 | 76; 72 | 62; 59 | 29.2; 30.6 |
| a probe in the place of each glance | 5.7; 4.6 | 38; 34 | 41; 42 | 28.8; 25.7 |
| standbys are always fed promptly | 4.9; 4.4 | 32; 30 | 42; 43 | 28.9; 31.4 |

Preparing the probe was not measured by itself. The first row also lacks the changes to the data path in statement-cost.md.

`cases/slow/postgres-idle --shards 6 --seconds 45` then gave 4.7, 5.2 and 4.4 thousandths against plain's 0.3, and 41.2, 42.1 and 40.9 MB against 21.6.
So few servers share their programs' pages less, which is why plain has more than 13 MB. On PostgreSQL 15 a standby's WAL receiver wakes ten times a second, and takes about one thousandth more.

## What is found later

| Fault | Before | Now | Why that is right |
| --- | --- | --- | --- |
| a server hangs, or its commits or its replay stand still | the 2.5 s began within 0.1 s, or 0.5 s for the postmaster | within 0.5 to 1 s; 2 s if it has no client and the kernel shows nothing | The limit is unchanged. Counting it from the last answer would end servers that paused for less. |
| logins fail, with no event and no client | 3 to 11 s | up to a minute more | Nobody is refused meanwhile, and the first client that is starts the old clock. Trials and pings took 14 thousandths in forks alone. |
| a file changes under the kernel, as from another machine | 1 s | a minute | Starts, promotions and copies still measure every file. |
| an idle standby's disk stalls | a pulse within 0.5 s | within 1 s | The first append times it too. |

A script that shares no code with these checks ran 17 faults on a shard with no client, on both builds. It found one that had become slower: a removed socket. That is now heard.

## The runtime

With several processors, each goroutine that wakes another wakes a thread too, and the ballast let 32 MB of garbage become resident.
A fixed single processor would cap a busy port, so `sched.Govern` follows the load. statement-cost.md has what that does to a busy port, and how many processors it gets.

- The first version brought the ballast back under load, and measured the load over 50 ms after a collection. A sweep then counted as a load, and clearing 32 MB took 8% of an idle guard's time. It now only sets the collector's percentage.
- A start's parallel syncs left 15 or 16 threads in each guard for good. Ending the spare ones leaves about 9.
- A smaller heap during the start was meant to leave less fragmentation. It changed nothing: 41.8 MB against 41.0.

## A lightly loaded standby

At 20 writes a second each commit was a piece of WAL for each standby's server, and each piece three replies through the system call gate.
A standby that nobody waits for is now fed twice a second. A planned move waits for its target to replay to a mark that is renewed every 100 ms, and would
seldom have seen that happen. So any request for the status that does not wait hurries the feed, as do a login, `remote_apply` and a change of a shared catalog.

## The guard's sessions in the users' logs

A session's own settings turn off all but `log_connections`, which acts before they are read. Matching the role's name in the text would miss "connection received",
and would let a client hide a line. The kernel names the writer of each piece of the log, and the process that answered each connection (`SO_PASSCRED`), so the reader drops by process.
The test also found that each read of `pg_file_settings` logged a missing `adopted.conf`. Every server now has that file.

## What failed

- Keeping the pulse's file open saves ten system calls. But an open is also how a test stalls the disk, and how the MySQL engine finds its directory gone. It was taken out.
- Leaving `adopted.conf` out of the configuration when it is missing broke two tests, and would have broken a release, which finds its place in that file by the line.
- The benchmark added up the live threads' times. Once guards ended their spare threads, it gave too little, and then a negative cost. It now reads the process's clock.

## What is left

Both goals are missed here: by 0.7 thousandths, and by 4.6 MB.

- **CPU.** The guard takes 3.2 of the 4.7, in 26 wake-ups a second, and its session about 0.5. No one item is large: heartbeats, Go's scheduler and monitor, the pulse,
  the kernel's files, the agents' requests and the sweep each take 5 to 15% of the guard's time. Heartbeats, the guard's monitor and status reports are not on the shared beat.
- **Memory.** The guard has 10.5 MB. About 1 of those is its share of the program, which a larger fleet divides. A standby's had 1.7 MB of live heap and 1.6 of stacks, and the rest is
  the runtime's tables, half-used spans and garbage. Its session has about 9 MB, of which 3.3 are shared buffers that hold the catalog. Renewing that session would look better only until the next sweep.
- **Users' slots and subscriptions** keep the audit at once a second, and logical slots keep their publication at ten times, since no event tells that a consumer has advanced. That cost was not measured.
- **Agents and hosts** take about 10 and 6 thousandths each, in a fleet of 12 replicas. They were left alone. A third of a host's is its reading of the machine's totals.
- A guard still has 17 sockets.

## The rules in full

This is the detail behind [the manual](../docs/postgres.md), as of version 0.4.

A check that has found all in order sleeps until an event concerns it. It then runs at its own pace until all is in order again.

| What is checked | Woken by | Also |
| --- | --- | --- |
| the server answers, and its WAL moves | its exit; its logging a changed setting, a pause or a promotion. It is then probed at once, and every 100 ms. | The kernel is asked what it waits for every 0.5 s, or 1 s on a standby with no client. It is probed if that leaves a doubt, and every 2 s. |
| a new client gets in | a client's login that fails or waits; a lock on a catalog; any line from the postmaster; a change of settings, roles, the socket or a file's rights | |
| the configuration files and access rules | an edit, a reload or a declaration | Files that are included from elsewhere are read again every second. |
| roles, databases, subscriptions and their settings | the commit, as it passes in the WAL | |
| the data's files | a file that is written, removed or given other rights; a checkpoint | |
| replication slots | one that is made or dropped | While you have any: every second, and a primary's logical ones every 100 ms. |
| frozen processes | | every 2 s |
| the disk's speed and room | | every 0.5 s, or 1 s on a standby with over 2 GiB free |

Every check also runs once a minute, for what makes no event here: a change from another machine to a network file system, a limit that is put on the running server, or a library that is removed.

A guard that uses under 0.15 of a processor runs its own work on one, and keeps a small heap. It takes more within a second of a rise in its load.
