# A replica whose token is lost

## The problem

With its whole directory deleted, a follower that had accepted term 2 was started again by its host, and answered with term 1. No promise file
meant "has never run". With garbage in either file, the host answered every request with an error, and the replica was neither started nor replaced.

## Telling a loss from a first start

| Option | Why not, or why |
| --- | --- |
| look for traces of a run: data, witness, log | A reboot and one `rm -r` remove them all. |
| a mark in the cell store | The host must answer with no store, and the store can be restored. |
| **make both promise files at placement** | Absence is then always a loss. It moves two file creations from the first start to the placement. |

Replicas that 0.1 placed and never started have no files. The first new host on a data directory makes them, for those with no trace of a run, and leaves the
mark `upgraded`. Writing that mark at every host's first start delayed its listening, and 18 of 100 simulated setups were refused a connection. An empty host now writes it with its first placement.

## Healing

Replacing a replica costs a whole copy, so a token that can be established should be. The first idea, that either file can stand in for the other, is wrong both ways:
a running replica takes fences that its host never sees, and a host takes a token for a start that may never boot. The data directory alone is no better, since it may be an old one.

- The replica's part is in the data directory if the witness says proven and is not ahead of it. "Not lost" is too weak: a replica that boots from an old
  and full disk after a reboot writes such a witness under the old token.
- The host's part is in its memory, since it is that file's only writer. A witness for it too would cover a host that was down, for 16 KiB of tmpfs a replica. That was not built.
- A file is rewritten only just before a start. A running replica goes on writing to the deleted one, so a new file would look sound and fall behind.

Both kinds of corrupt file were repaired in 0.2 s in a lab.

`lost` is worked out afresh for each request, and stored only at retirement. A wrong `chown` on every host must not condemn a whole shard for good.

The lock that tells a host that a replica runs goes with the directory. The host then finds the process by its command line, or it could never end it.

## Progress

The kernel's count of bytes read would need no help from the replica. But it can't tell packed replicas apart, and it counts any read, the runtime's own too. So the replica counts what it reads
of its data while it opens, and leaves that beside its witness five times a second.

## The rules in version 0.4

A replica's highest token is in two files under `promise/`, one written by the replica and one by its host. The next start mends a file that is missing or
corrupt, if another copy is sure to be as high:

| Lost file | Mended from |
| --- | --- |
| `replica.promise` | the data directory, if the witness vouches for it: the replica was proven, and the machine has not restarted |
| `host.promise` | the host's memory, if it has read the file since it started |

Otherwise, or if all of `replicas/NAME` is gone, the replica never runs again. Agents replace it under a new name, on the same host if need be, and then
retire it. A host that starts on an empty disk registers with no replicas, and its old ones are replaced in the same way. A host takes no new replica with under 16 MiB free.
