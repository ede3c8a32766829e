# simdb: the log, sessions and the client

Times here are from a 32-core virtual machine that other jobs shared, and are good only for comparing the two sides of one run.

## The log

**Torn or corrupt?** A preallocated file does not end where its data does, and a torn write need not be a prefix. So the unit is
the frame, one for each sync, and the next is begun only after that sync. A bad frame with any valid header after it was
therefore whole once, and is damage. The header's checksum covers its offset and a salt, so a value that holds a copy of a log
can't pass for one. What can't be told from inside is damage to the very last frame. That is left to the witness. A test flips
one bit in every byte of a snapshot and its segments, and none is served.

**Cutting a tail** in the middle of a frame would mean rewriting the frame, which a crash could tear along with the entries
that were to stay. Instead a cut starts a new segment that says which position it follows, and newer segments override older
ones. It is one rename, with the same code as an ordinary roll.

**A restart drops the segments that the snapshot covers**, unread, which keeps it short. The cost is that a replica which has
just restarted can't serve a follower from before its snapshot.

**Snapshots** copy a slice of immutable strings, which also gives the fixed order that the simulation needs and a Go map lacks.
With 64 MiB of 100-byte values, on two busy cores and a simulated disk, a restart took 0.7 s and a whole copy 1.9 s. With 64 KiB
values they took 0.2 s and 0.5 s.

## Exactly once in bounded memory

Any bounded table forgets, and then a late repeat looks new. Raft's answer is to register each session with a log entry, which
costs a synced write for each client and shard, of which there are 3,600. Here each write carries an index that was committed
before it was first sent, which the client gets from a handshake that it needs anyway. The table keeps the highest index that
any dropped session used. A write from before that is turned away as forgotten. A session that is dropped and comes back keeps
the horizon of that moment, or else its old writes would look new again.

Deduplication alone does not keep a pipeline's order: the first write can be refused for a full disk, the second taken, and the
first sent again. So the state machine itself refuses a write whose predecessor is pending and not applied.

Three rules were each switched off, to see whether the failover tests would notice:

| Switched off | Noticed |
| --- | --- |
| deduplication | yes: counters ran ahead, in 3 runs of 3 |
| the gateway's wait between a read and a later write of its key | yes, 3 of 3 |
| the client's rule that a read behind a refused write is sent again | **no** |

The third got a test of its own. On a read-only primary, `INCRBY n; GET n` returned 2 and then "1" without the rule.

## redcon's reader

redcon 1.6.4 panics on `*1\r\n$9223372036854775807\r\nabc`, and was still looping after 2 s on `*9223372036854775807\r\n`. Both
need no password. Capping its input would cure neither, so arrays are parsed here, and redcon writes the replies and parses
inline commands.

## Bugs found by measuring

**TLS undid the batching.** At 1,000 writes a second for each shard, seven differently tuned fleets all took about 630 a second,
with a median wait of 2 s, and still did 1.1 to 1.8 syncs for each write. A backlog should have made that ratio tiny. The first guess
was a rate limit on the disk. The cause: a `tls.Conn` returns one record for each read, a client under steady load writes one
request to a record, and so every batch had one request. The pipelined benchmarks had hidden it, since they fill their records.
Reading all the records that have arrived took the same fleets to the full rate with a median under 3 ms, and 15 shards to
99,000 writes a second. This was the worst gap between small and large loads.

**A client waited 300 ms after a 30 ms failover.** Its connection broke while it was idle, so it did not look for a new primary.
By its next request the old one had restarted as a follower, and held the handshake open in case it was about to be promoted.
Now the first handshake does not wait, and a refusal starts the search. With four primaries killed each second, both builds side
by side on a tmpfs, the p99 of writes fell from 358 ms to 69 ms.

## Small and large inputs

Microseconds for each command, with go-redis, a gateway and four shards all in one process. One run, before the fixes above.

| Pipeline | SET | GET | SET and GET of one key, in turn |
| --- | --- | --- | --- |
| 1 × 16 B | 928 | 413 | |
| 100 × 16 B | 19 | 7.4 | 500 |
| 10,000 × 16 B | 6.3 | 5.4 | 435 |
| 200,000 × 16 B | 5.6 | 5.4 | |
| 100 × 64 KiB | 1,512 | 70 | 1,216 |
| 50 × 1 MiB | 13,524 | 1,451 | 6,906 |

The last column is still so. A read that is sent again after a failover must not see a later write, and the only other cure
found is to log reads and keep their values in the session, which has no useful bound.

## The rules in full

This is the detail behind [the manual](../docs/simdb.md), as of version 0.4.

A healthy follower may apply a write most of a second after its client was answered, or about 3 s if the disks are slow. An unproven or damaged replica refuses the three `LOCAL` commands. There are no transactions: each command after `MULTI` is
refused and not run, until `DISCARD`, or until `EXEC`, which gets `EXECABORT`. Inline commands are quoted as in Redis.

A scan's cursor is good for one run of one replica. Anywhere else it begins the scan again.

The gateway's own retries never apply a write twice. A Redis client's retries can, since the gateway sees them as new
commands. Turn them off, and make the client wait longer than the gateway's `--timeout` (10 s). For go-redis:
`MaxRetries: -1, ReadTimeout: 15 * time.Second`. A whole pipeline has one timeout, from the arrival of its connection's latest bytes. What has not started by then is refused.
In a bulk load, each batch of at least 1,024 commands or 64 KiB that succeeds starts the time again, until the client hangs up.

### Pipelines

Commands that arrive together run as one batch, with one sync on each replica. Through a gateway, a connection's commands on
one key, and its writes to one shard, take effect in the order sent, across failovers too. Different shards work in parallel,
so another client may see a later write to one shard before an earlier write to another. A batch that reads a key and then
writes it costs two round trips, however many such pairs it has. If a failover makes the gateway send that read again, its answer is what
the batch's previous command on the key left; if that command's outcome is not known, the read is refused.

### Settings and INFO

| Setting | Values | At start | Effect of a wrong value |
| --- | --- | --- | --- |
| `fetch` | `yes`, `no` | `yes` | the follower takes no entries |
| `apply` | `yes`, `no` | `yes` | entries reach the log but not the data; a primary answers no write |
| `ack` | `yes`, `no` | `yes` | the follower does not count toward a quorum |
| `read-only` | `yes`, `no` | `yes` | a primary refuses writes; a follower refuses them either way |
| `source` | `HOST:PORT`, `none` | `none` | the follower takes no entries |

Settings live in memory. `CONFIG SET` carries no token, so an agent sees the change as a fault and repairs it.

`INFO` has a `name:value` line for each setting, and for `role` (`primary` while it serves, else `follower`), `term` (promised),
`proven`, `streaming`, `durable_index`, `applied_index`, `shard`, `replica`, `disk`, `keys` and `data_bytes`.

### The Go client

- **Routing.** `New` asks any agent for the routes, and then follows three of them, which tell it of each change. It turns to another if one stops answering or has lost the global store.
- **Searching.** No agent or store is needed after `New`. When a connection breaks, a replica does not serve, or the shard has given no answer for 400 ms (two fifths of a shorter
  `failover-after`), the client holds a question open with each member of the cohort, and connects to the next primary while the failover is still going on. A whole client searches for 4 silent
  shards at once, and for 32 others, taking turns of a second. If no agent keeps it up to date, silent shards share those 32. Of any further silence it tells the agents, which tell the followers. The PostgreSQL gateway does the same.
- **Retries.** A request is sent again until its context's deadline, or `Options.Timeout` (10 s) if it has none.
- **Connections.** There is one to each shard in use, shared and pipelined. It is made anew after 3 s with no answer, unless a long value is still moving. `Options.SourceIP` binds them.
- **Load.** `c.Start(&call)` takes a reusable `Call` with a callback, and needs no goroutine for each request.

### Overload

A shard that is offered more than it can do goes on at its capacity, and the excess is refused: `ErrRefused` with the cause `ErrOverloaded`, or `REFUSED RETRY DECLINED`.

- A client refuses a call at once if, at the pace of its shard's queue, it would wait for over a twentieth of its time: 0.5 s by default. For the first 2 s of a burst it may wait for half. Give bulk work a longer deadline.
- A primary declines what would take over 0.5 s from its arrival at the socket, or twice its usual commit time, up to 2 s. It always takes 64 requests, and gives a burst twice as long. If an earlier attempt at that write may have applied, the client returns `ErrUnknown`.
- A shard that has stopped is not overloaded. Calls wait for its failover until their deadlines.
- A write that is refused at the memory limit has the same cause, but makes the client refuse nothing else.

The client also builds for macOS and Windows.

### Busy machines

A batch costs far more than one more request in it. So once a machine has many busy primaries, each takes one batch in each **tick**, and requests wait for that.
The machine's demand is the sum of its primaries' requests a second, each counted up to 100, for each processor. A primary whose last batch took over 224 ms counts as 400.

| Demand | For example, on 8 processors | Tick |
| --- | --- | --- |
| under 550 | any load on fewer than 44 primaries | none |
| up to 1,100 | 112 primaries that take 111 writes a second on average | 14 ms |
| up to 2,200 | twice as many | 28 ms |
| up to 4,400 | four times as many | 56 ms |
| more | 112 primaries whose answers are late | 112 ms |

A shard whose requests are further apart than a tick does not wait, and nor does a pipeline of 64 requests. A caller that waits for each answer gets one in each tick, so keep several in flight.
The replicas keep the count in `.demand`, in their host's witness directory.

### Exactly once

The client has a random session for each shard, and numbers its writes. It sends `ATTACH fleet shard [WAIT]`, which returns a
committed index if the replica serves (with `WAIT`, within a second), and then each write as `ONCE session seq pending since COMMAND...`.

| Field | Use |
| --- | --- |
| `session`, `seq` | A repeat gets the stored result. A session's writes apply in this order, or not at all. |
| `pending` | How many earlier writes may still be repeated. The shard forgets the results of the rest. |
| `since` | An index committed before the write was first sent. |

Sessions are part of the replicated state, so they are in the log, snapshots and copies. A shard keeps the 4,096 most recently
used. If it has dropped one that was in use after `since`, it can't tell a repeat from a new write, and answers
`UNKNOWN FORGOTTEN` without applying it. The client then sends it afresh if no earlier attempt can have applied, and otherwise
returns `ErrUnknown`.

### Limits

| What | Limit | Past it |
| --- | --- | --- |
| key, value | 64 KiB, 4 MiB | `REFUSED`; the connection closes if the command is longer than both together |
| words in a command; an inline command | 4,096; 16 KiB | `REFUSED`, and the connection closes |
| before `AUTH` | 10 s, 32 commands, 4 KiB each | the connection closes |
| connections | 10,000 (`--max-connections`), and half of `ulimit -n` | one that has not authenticated is closed, from the address with the most, or else the new one |
| replies that a client has not read | 64 MiB | the server stops reading, and closes after 30 s with no progress |
| commands and replies held for all of a port's clients | 96 MiB | a client with unread replies gets no more, and one that is stuck for 1 s is closed. At twice that, long commands and reads of over 4 KiB wait; such a read is refused after 5 s, or, on a replica's port, if a later write of its batch has run. |
| commands that a port declines | 200,000 a second | it reads more slowly |
| requests waiting for a quorum, on a primary | about 32,768; 5 s each | a batch waits its turn, and then is declined; `UNKNOWN` |
| requests for one shard, in a client | 1,024 or about 512 KiB sent, and 65,536 queued | `ErrRefused` |
| data | the memory limit; a billion keys | `REFUSED RETRY DECLINED` for a write that adds data. Nothing is evicted. |

### Memory

A key takes its length and its value's, rounded up by at most an eighth, and about 18 bytes more. Deletes and shorter values give that back at
once. Garbage adds up to a quarter of the data, or about 128 MiB if that is less. An idle replica takes about 4 MB. A snapshot or a copy holds only what changes before its turn, and starts again if that comes to
a quarter of the data, or 64 MiB if that is more.

| Limit on the data | Set by |
| --- | --- |
| A third of the least of the machine's memory, the control group's limit, `ulimit -d` and `ulimit -v`. Lower if the data would leave any of them with under a twentieth free. Never under 8 MiB. | default |
| A size of 8 MiB or more | the engine's command: `[simdb, replica, --max-memory, 4GiB]`, from each replica's next start |

At the limit a primary refuses `SET` and `INCRBY` unless the value fits in the old one's place. It serves reads and `DEL`, and takes writes again as soon
as there is room. Any replica within a tenth of its own limit raises an alert that says where the limit comes from.

A primary also keeps within the limits of as many followers as a write quorum needs, taking the roomiest. Any other applies what the primary took, whatever its own limit. So where a shard's machines differ, set `--max-memory` to suit the
smallest. Leave room for a reseed, which holds the old and the new data at once. Packed replicas have no limit.

Keep `/sys/kernel/mm/transparent_hugepage/enabled` at `madvise` or `always`. A killed process's sockets close only after its memory is freed,
which without huge pages delays a failover by a tenth of a second or more for each GiB.

### Measuring

| Command | Measures |
| --- | --- |
| `make build && go run ./experiments/clients -dir DIR` | the client and the gateway on a lab, for [the journal](figures-0.2.md#clients-and-tools) |
| `go test ./internal/simdb/gateway -run '^$' -bench .` | the client and the gateway, from one small write to long pipelines and 1 MiB values |
| `go test ./internal/simdb ./internal/simdb/table -run '^$' -bench .` | a restart, a whole copy and a log's replay, on a simulated disk; a start with 20 million keys, from real files |
| `make build && go run ./experiments/large -dir DIR` | memory, snapshots and repairs of one shard with 1 GiB in 20 million keys, on a lab |
| `make build && taskset -c 0-7 go run ./experiments/writecost` | all the CPU for each write, with the kernel's, on a lab; it needs root |

Build with `CGO_ENABLED=0`, as `make build` does. With cgo a replica can't quieten the Go runtime's monitor thread, and spends
more CPU on each write.
