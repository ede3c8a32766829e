# The lab

All figures are from one 32-core virtual machine that was running other builds and fleets throughout, with a load
average of 70 or more. They are upper bounds, and good only for comparing with each other.

## A supervisor, and a sweeper behind it

`lab fault`, `lab ps` and a drill all act on the same lab, and an isolated lab's ports can't be reached from outside
its namespace. So one process owns the lab, and the others ask it over a Unix socket. Its state (standing faults,
what is frozen) is then in one place, and `lab fault` needs no `nsenter`. The socket takes the table of actions and
nothing else. `lab exec` does not go through it: it replaces itself with `nsenter`, because a process with threads
can't join a user namespace.

Leaving nothing behind is harder than it looks, since replicas are started by hosts, in sessions of their own, and
must survive their host's death. These were considered and not built:

- `Pdeathsig` on replicas would kill them with their host, which changes the product.
- A PID namespace would clean up for free, but the pids in `lab ps` would mean nothing outside it, and a plain lab
  must work where namespaces are refused.
- A cgroup needs delegation that an ordinary user may not have.

What was built is a mark in the environment, which every descendant inherits, and a sweeper that holds a pipe to the
supervisor and kills whatever has the mark when the pipe closes. It takes descendants too, since PostgreSQL's children
overwrite their environment.

Bug: the first sweep killed in the order of `/proc`. At 1,500 replicas some agents outlived some replicas, and the logs
ended with 9 restarts and 6 failovers that no fault had caused. Agents are now killed first.

## Faults inside a process

A process's rules are a file on the tmpfs, and the socket only says "read it again". A full disk must still be full
after the agent restarts the replica, and with a file a new run needs no help from the supervisor. A wrapped call with
no rule costs 74 ns, most of it reading the clock: an answer must meet the rules in force when it comes back, or a long
poll from before a partition would get through it.

An agent restarts a killed replica in about 30 ms, which races with emptying its disk or removing its witness. Making
the start fail would put the agent into back-off, and that would be charged to the repair. So a new run waits, before
it opens anything, until the lab has finished.

Power loss keeps an undo record of unsynced writes, and plays it backward while every disk call is blocked. The other
way is to keep writes in memory until a sync. That would make a plain kill lose them too, and the difference between
the two is what the witness is for.

## Partitions

Rules match a port that a part listens on at one end, and an address that a part calls from at the other. The same
rules then serve one machine, where each part has an address, and many, where parts share one, and they can't touch a
machine's other traffic. They sit on the input hook, since a sender is told of a drop on output.

Two cases do not fit. A replica shares its host's address, so its own calls are dropped inside the process. A store's
member on a shared machine would take its neighbours along; but it calls only its peers, so when the whole store is on
one side its address is left out.

This was run on eight network namespaces joined by a bridge, with names in place of addresses. That run showed a store
that stayed down for seconds after a partition had healed: its members were waiting out TCP's back-off.

## What an injection costs

`go test ./internal/lab -run - -bench Inject`, two runs. "After At" is the part that a drill charges to the repair.

| Fault | With its undo | After At |
| --- | --- | --- |
| set | 1.7 to 1.9 ms | 0.5 ms |
| kill (and start) | 2.3 to 2.4 ms | 0.6 to 0.7 ms |
| disk-slow | 1.6 to 2.0 ms | 0.7 to 0.8 ms |
| freeze | 2.3 ms | 1.3 ms |
| partition of a cell | 31 to 33 ms | 3.0 to 3.2 ms |

## How long `lab up` takes

| Fleet | Time | Where it goes |
| --- | --- | --- |
| 40 replicas | 1.5 to 1.7 s | 0.9 s is the stores' first election |
| 1,500 replicas | 7.7 to 8.7 s | about 1 s of election, 1 to 2 s of placing, 3 s of starting processes, 2 s of first terms |

The part that was the lab's own was noticing. It asked every replica in passes, and rested between them so as not to
slow the start. Leaving a long poll with each replica is both lighter and prompter. Three runs of each, alternating, at
1,500 replicas:

| Waiting | From the last repair to `lab up` returning | Whole |
| --- | --- | --- |
| in passes | 1.00 to 1.13 s | 7.0 to 10.4 s |
| long polls | 0.23 to 0.54 s | 7.7 to 8.7 s |

Bug: a host's replicas were cached until its directory's time changed, but a retired replica keeps its directory, so it
was listed for ever. A drill that replaces a replica found it.

## Packed replicas

A packed replica has 6 open files, so a host takes 2,000. The first run on a real disk had 527 threads in a host of
1,000 replicas, one for each call that waited on the disk; at ten times the size that would pass the machine's limit.
A host now opens 32 replicas at a time. It is also given only its share of the cores: idle, a host of 1,000 used 0.58
of a core with `GOMAXPROCS=32` and 0.43 with 2 (one run each).

12,000 came up in 12 to 36 s with their data on a tmpfs, and in 49 s on the shared disk. Idle, each costs about 160 KB
and 0.03 to 0.045% of a core. The profile is flat: heartbeats, timers, and the guard's check of its files.

**Missed: 120,000 on one machine.** At that idle cost they would need 40 cores or more before any agent is counted. They
were not run.

36,000 did not come up in 50 to 75 s either, in five tries, at load averages of 160 to 415. That was not for lack of
cores in any one process. Thousands of repairs failed with "the lock's lease may have run out", while an agent that
watched 9,000 replicas used 0.7 of a core. Three dumps of its goroutines, five seconds apart, showed at least 6,400,
13,300 and 18,800 coroutines waiting for its scheduler's turn. Every yield waits for that whole queue, a lease's renewal too. With
six agents in each cell in place of two, the queue stayed under 1,000 and such failures fell from 13,410 to 1,455.

## An agent that died with an empty log

Once, on a machine at a load average of about 200 that ran many labs and other work, an agent ended as its lab started and left an
empty log. That suggests a signal, but the exit status was not kept. The lab's error now gives it.

The likely cause is another lab's sweep. It read all of `/proc` twice and then killed by number, with nothing to show that a number
still meant the same process. The machine has 32,768 numbers for processes and threads, and a lab of 1,500 replicas takes about half, so
they come round quickly. The holder of a number that has just come round is a process that has just started, and has logged nothing.
A sweep now takes a handle on each process, and spares one that started after its listing began
(`TestASweepSparesAProcessThatTookAListedNumber`). The death itself was not reproduced, so this is a fit and not a proof.

Waiting had the same flaw. A lab of 1,500 replicas took ten minutes to end, and its drill gave no verdict. The sweep killed them all, and then
waited for each by number. Its log has "has not ended after 30s" 15 times, among many of "no such file or directory", which is the kernel's
answer for a thread's number. So the numbers had passed to others, and each wait gave more of them time to. The handle is now kept from before the
kill until the end, and a thread's number is passed over (`TestANumberThatHasPassedToAThreadIsPassedOver`). No test forces a number to be reused.

## The rules in full

This is the detail behind [the manual](../docs/lab.md), as of version 0.4.

### Processes and addresses

Each lab claims a free `127.N.0.0/16`, so several run at once. Every host, agent, store member and gateway has an
address of its own there, which it keeps across restarts. A replica has two ports at its host's address.
With too many shards for ports of their own, a lab's hosts lend them ports, which a real host never does.

The lab restarts only hosts, 200 ms after one ends. Anything else stays down until an agent or `lab fault start`
starts it. Witnesses are kept under `/dev/shm`.

A supervisor process owns the lab. If it is killed, a second process kills everything that the lab started, frozen
and orphaned processes too. If both are killed, `lab down` does that.

With `--isolated` the lab has a private user and network namespace, which it needs for the faults that drop packets.
Enter it with `lab exec`, which uses util-linux's `nsenter`. Where the kernel refuses such a namespace,
`--isolated` says so, and a plain lab still works.

### Faults

| Action | On | Effect |
| --- | --- | --- |
| `set --setting S --value V` | replicas | `fetch`, `apply`, `ack` or `read-only` to `yes` or `no`; `source` to a replica, an address or `none` |
| `kill`, `start` | any | `SIGKILL`; a start with no token |
| `keep-down` | any | kills, and makes each restart fail |
| `freeze`, `thaw` | any | `SIGSTOP` and `SIGCONT`; a frozen store is a silent one |
| `freeze-server` | replicas | `SIGSTOP` for PostgreSQL's postmaster alone, or with `--value checkpointer` for the process of that title |
| `power-loss` | any | kills, after undoing a replica's unsynced writes, and drops its witness. A host takes its replicas along, and stays off until undone |
| `disk-empty` | replicas, stores | kills, and deletes the data |
| `disk-image`, `disk-rollback` `[--image NAME]` | replicas, stores | copies the data during a short freeze; kills, and puts the copy back |
| `disk-tear`, `disk-corrupt` | replicas | kills, and zeroes the log's last 5 bytes, or flips an early byte |
| `disk-slow --delay D`, `disk-stall`, `disk-full` | replicas | delays each sync; blocks writes and syncs; fails writes with `ENOSPC`. These outlast a restart |
| `host-empty` | hosts | a power loss; when it is undone, the host returns with an empty disk |
| `promise-corrupt`, `promise-lost` | replicas | kills, and scrambles or deletes the files of its tokens; with `--value replica` or `host`, only that one's |
| `partition`, `loss --percent P` | any | the kernel silently drops packets between the targets and `--peers` (default all else). A loss can be only of those `--larger-than BYTES` |
| `bandwidth --mbit M` | any | it drops those that exceed the rate, each way |
| `block-port` | replicas | it drops what is sent to the database port; with `--value new`, only new connections |
| `delay --delay D` | agents, hosts, replicas | delays calls and answers between the targets and `--peers` |
| `store-slow --delay D` | stores | lets the members run for 20 ms after each pause of `D` |
| `store-read-only` | stores | raises etcd's out-of-space alarm |
| `store-backup`, `store-restore` `[--image NAME]` | stores | runs `cellmend store snapshot`; then `restore` and `reopen`. `disk-rollback` is a restore that nobody reopened |
| `store-empty` | stores | restarts every member with no data |
| `hold`, `late`, `repeat` | agents | blocks a change; loses it and delivers it later; delivers it now and again later |
| `clock-step --delay D` | agents, replicas | steps the wall clock, backward if `D` is negative |

`--one-way` limits a network fault to what the targets send. `--value live` damages a disk under a running replica.
A store's member is started again after damage to its disk.

`hold`, `late` and `repeat` catch the requests that carry a token. Narrow them with `--method` (`MendRequest`,
`FenceRequest`, `SyncRequest`, `InstallRequest`, `StartRequest`, `RetireRequest`), `--peers` and `--count`. A caught request goes on
when the fault ends, or after `--delay`, and `undo` prints how it was answered.

### Several machines

Machines go to cells in blocks, in the order given, with one host each unless `--hosts` says otherwise. Stores,
agents and gateways take the machines that have no host, or else share. A machine given by name listens on every
interface, at ports 7000 to 16383. The prepared directory holds every private key of the lab.

The machines never command each other. Each starts its own share, and machine 0 also places the replicas. Give the
same `lab fault` on every machine, and each does its own part. After a reboot, the same `lab up` restarts a
machine's share from its data.

Database ports take only TLS from another machine, so add `--tls --cacert prepared/certs/ca.crt` to `redis-cli`.

Partitions need root there, and go into the machine's own nftables, in tables that the lab removes when it ends.
They match only the lab's ports. Cutting off a host or an agent also cuts the calls of whatever shares its machine.
`store-backup` and `store-restore` need all of a store's members on one machine. A machine lists other machines'
replicas as they were when it came up.

### Cost

[The journal](figures-0.2.md#clients-and-tools) has the time of `lab up`. These figures are from a busy 32-core virtual machine.

An idle packed replica takes about 160 KB and 0.03 to 0.045% of a core, so 120,000 need several machines. A fault on one
process takes effect within about a millisecond of its recorded time, and a partition within about three
(`go test ./internal/lab -run - -bench Inject`).
