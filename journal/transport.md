# The transport

Figures are from a 32-core virtual machine that other work was loading heavily, so compare within a table only.

## Frames or gRPC

At the target load a shard takes about 110 writes a second, and each write is a call for each follower. So the cost that matters is
that of a lone message between mostly idle processes, not throughput on a busy connection.

`go run ./experiments/transport` makes 200-byte calls between two processes, with the same certificates, scheduler and message code.
CPU is both sides together. Two runs with `GOMAXPROCS=2`, and one with 1:

| Design | Paced, 110/s: p50 | CPU a call | with one processor: p50, CPU | 64 in flight: calls/s | Server's private memory, paced |
| --- | --- | --- | --- | --- | --- |
| length-prefixed frames on `crypto/tls` | 510, 522 µs | 798, 762 µs | 405, 507 µs | 75,000, 87,000 | 2.7 MB |
| one gRPC stream | 751, 736 µs | 1,446, 1,411 µs | 741, 771 µs | 79,000, 78,000 | 3.2 MB |
| a gRPC call each | 1,048, 1,005 µs | 1,931, 1,826 µs | 874, 1,211 µs | 22,000, 25,000 | 5.0 MB |

The frames won where it matters, at 55 to 65% of the stream's CPU. On a busy connection the two tie, and with one processor the stream
used a little less CPU there (23.5 µs against 26.7). Memory, which looked like the reason to avoid gRPC, was not one.

The surprise was the size of the paced figures: a call that costs 33 µs in a batch costs over 20 times that alone. The time goes in
waking threads, which is dear on this machine. gRPC hands each message to a writer goroutine; the frames are written by the sender.

## Sending with no writer goroutine

A sender that writes for itself can block on a frozen peer, and a TLS write can't be given up and resumed. So the socket under TLS
never blocks: it tries once, and leaves the rest to a goroutine that exists only while there is a backlog.

Since those reads and writes can't block, they use `RawSyscall`. With `Syscall` the runtime wakes its monitor thread for each: a paced
call cost 1,116 µs against about 780 (one run).

The server first started a goroutine for each request. A profile of replicas under writes put 3.6% of their CPU in growing those
stacks. Keeping two idle workers on each connection made that 0.02%.

## Telling a dead process from a silent one

A failover starts on "the connection closed and a redial was refused". A killed process closes its files in order, so its listener can
accept the redial and then reset it. `go run ./experiments/transport faults` kills a server 300 times with a call waiting:

| Redial | Reported as down | Time from the kill |
| --- | --- | --- |
| once | 297 of 300 | p50 1.3 ms |
| again after a cut handshake, up to 6 times | 300 of 300, in each of two runs | p50 1.3 ms, maximum 7.5 ms; 5.4 and 82 ms with the load average near 200 |

## Healing

TCP doubles its wait after each loss, so a connection that has been through a partition stays mute long after it. The same experiment
drops all packets for 0.5 to 14 s, seven times, under a caller with a 950 ms timeout:

| Design | First answer after the partition ends |
| --- | --- |
| keep the connection | median 2.1 s, maximum 12.6 s |
| replace it, with a new attempt to connect every 400 ms | median 160 ms, maximum 359 ms |

A connection is replaced when it has been silent for 750 ms and either a call has timed out on it or the kernel is retransmitting.
Silence alone can't count, since pushes are requests that the server holds. Calls already on the old connection keep their whole
timeout. Two designs were set aside unbuilt: pings, which every idle replica would pay for, and `TCP_USER_TIMEOUT`, which fails calls
early and so could shorten the silence that deposes a primary.

A first call takes about 4 ms, handshake included, so sessions are not resumed.

## Limits in version 0.4

| What | Limit | Past it |
| --- | --- | --- |
| a request or an answer | 16 MiB | refused; a larger frame closes its connection |
| one connection's requests in flight | 65,536, and 320 MiB at 4 KiB each plus their size | refused as busy |
| unsent data for a peer that does not read | 64 MiB | the connection closes |
| handshakes under way at one port | 1,024, of 3 s each; at a PostgreSQL port 4,096, of 10 s | the oldest from the busiest address is closed |
| a connection with no calls | 2 to 4 minutes | closed by the caller |

No crowd of connections takes all of a process's open files (`ulimit -n`):

| Connections | Share | Past it |
| --- | --- | --- |
| a database port's sessions, of one file for simdb and two for PostgreSQL | half | a new one is refused |
| those of a port that have not authenticated, and all of an agent's HTTP port | a quarter | the oldest from the busiest source is closed |
| clients' and viewers' to an API port | an eighth | likewise |

A process remembers the addresses of each machine's name, and goes by them while the name servers are slow or silent. A failed lookup never counts against a primary's port.
