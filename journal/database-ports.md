# Keeping a database port from a second shard

## The problem

Hosts gave out ports in rotation, from memory. One that came back with an empty disk gave a dead replica's port to another shard, and an application's old connection string
committed there. Certificates name machines and the password is the fleet's, so `verify-full` noticed nothing. A restart of the host was enough to reset the rotation.

## Options

They were weighed on paper. Only the last was built.

| Option | Fails when |
| --- | --- |
| a ledger on the host | the disk is lost, which is the case at hand |
| a ledger in the cell store, by address | the store is emptied or restored along with the host. A placement would also wait for the store. |
| a password, database or certificate for each shard | existing connection strings must change, and strings without `verify-full` are not covered |
| `first + n` | two replicas of a shard share a host, as a replacement does in a cell of one machine. It also collides with the ports of 0.1. |
| `first + n mod` the range | the range is widened |
| **pairs `(2n-1)·2^k`, with a ledger for the rest** | a fleet has more shards than a quarter of the range, and a host loses its disk |

Every positive number is an odd number times a power of two in just one way. So each pair of ports has one owner, whatever the size of the fleet or the range, and a shard has further
pairs to fall back on. They spread out quickly, which gets them past the low ports that 0.1 filled. 0.1 served clients on a pair's second port, and owners serve on the first, so those don't collide either.
The shard's name is already in the placement request, so agents of 0.1 place correctly on new hosts.

The price is sparseness: 4 ports for each shard, and 8 for each to have a second pair. The default range grew from 1,000 ports (250 shards) to 25,268 (6,317).

## Shards beyond the range

No rule without memory can cover 100,000 shards with 65,535 ports. Version 0.2 let the shards beyond the range borrow second ports, which no owner uses, with the host's launch files as the ledger,
so that a fleet of over 250 shards on 0.1's range kept its replacements. That left the first fault in place for those fleets, behind a warning: a reinstalled host has no ledger.

A host can't tell a first install from a reinstall, so no safe form of borrowing was found. It now refuses, and names the `last` that would do. A fleet can then have about 14,000 shards at most,
with a range up to 65,535 and the kernel's source ports moved or reserved. More would need a second address for each machine.

Labs still borrow, since theirs end at port 16383 and nobody keeps their addresses. The switch is in the host's environment. A key in `cellmend.yaml` would have offered it to real fleets, and
the released build, which the upgrade drill starts on the same file, refuses unknown keys.
