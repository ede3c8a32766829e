# What one stolen key can do

Three gaps were known from reading the code: a host's certificate could write any key of its cell's store, the viewer's token
crossed the network in clear, and nothing could be revoked. Hosts are the many, so theirs is the likeliest key to be stolen, and
agents take a mirrored record as committed.

## Confining a host in its store

| Option | Outcome |
| --- | --- |
| etcd's own users and roles | Not built. They grant key ranges, and a replica's key does not name its host. They are also state in the store, which a restore or an emptied disk would lose. |
| The host's name in each replica's key | Not built. Agents index replicas by name, so a host could still shadow another's. |
| The member reads the key, then lets the write through | Not built. The read and the write are not atomic, and an honest host with a stale copy of a name would have its whole batch refused for ever. |
| The transaction must prove ownership | Kept. A write to a replica's key must sit under a condition that the key is absent, or equal to a value that names the writer. The member checks only the request's shape, and etcd does the rest atomically. |

The last also changed what honest hosts do, on any etcd. Before, a host that came back with a name that had since been given to
another overwrote that registration, and deleted it on retiring its own copy. Now the first stays.

A host used to delete a retired replica's counter. It no longer can, since it could have named any counter. That leaves a key of
about 50 bytes for each replica ever retired.

The retiring agent could delete it, and tokens would stay safe, since the host keeps the promise. But the counter is also what voids a lock
request of unknown outcome. Without it, such a request that arrived late would leave a lock that nobody knows of, under a live lease, and a
replica that later got the same name could not be repaired. So the key stays.

A wrong guess: that hosts need not write the mark at all. With that, a new cell's hosts waited for an agent, and the simulation's
stories and the tests of `apply`, which expect hosts to be listed at once, failed. A store with no mark has no locks to drop, so a
host may still give the first mark. It no longer reopens a store that went backward: if no agent remembers the store, none holds a
lock in it. The host forgets what it saw, and registers again.

An agent needs other cells' stores to read registrations and history, and to write a hold while the global store is down. That is
now all it gets. A store member whose name the configuration did not list was admitted to every store; its certificate's cell decides now.

Still open to a host's key: it can register a replica of its own for any shard, and renew a lease whose id it has read. An external
etcd checks none of this.

## The HTTP port

TLS alone would have made each of HAProxy's checks, four a second for each replica, a handshake, and needed the authority on every
load balancer. A second port would have been one more address for each agent. So one port takes both, as the database ports do, and
the paths that need the token refuse plain HTTP unless it came to a loopback address. They do not redirect, since a scraper that
followed would send the token in clear for ever and nobody would notice.

## Revocation

Short-lived certificates need an authority that is always up, which a fleet that must work with its global store down should not
add. So it is a list in a file beside `ca.crt`.

- Revoking only a holder's present certificate would miss one stolen before a renewal, so `init` keeps the earlier ones in `NAME.old`.
- A check on each request would miss watches, raft streams and the calling side. Each process instead keeps a set of its open
  connections, and looks at the file every 5 s while it has any.
- The first version noticed a change by modification time. The deployment steps copy as root and then `chown`, so a process that
  looked in between would never have read the new list. It uses the change time now, and tries again after a failure.
- etcd's dialer between members takes no check of ours, so a revoked member that still answers at its address must be replaced.

## Under systemd, and on arm64

The deployment steps ran on ten Debian 12 containers under `systemd-nspawn` (systemd 252), each with its own network namespace and
its data on tmpfs. One client incremented 40 keys through a gateway, and then read them back. In each row the sum read equalled the
increments acknowledged, with no error.

| Step | Increments | Slowest |
| --- | --- | --- |
| a host's unit restarted, killed and stopped; its replicas kept their process ids | 1,360 | 21 ms |
| the host and its replicas killed together | 600 | 32 ms |
| a reboot, drained and not | 840, 1,040 | 32 ms, 31 ms |
| new programs, and every unit restarted in turn | 2,280 | 22 ms |
| a host, an agent, a store member and the operator revoked and reissued; no term changed | 1,360 | 36 ms |
| the global store and a cell's restored, and a member emptied | 4,640 | 84 ms |
| the authority replaced | 4,960 | 75 ms |

A container's reboot closes its sockets, so these are not the times of a machine that goes silent. With all nine shut down and
started, 13 shards were healthy in about 2 s. PostgreSQL 15 ran under the host's unit unchanged. The units' limit of 262,144 files
was not reached: the containers' own was 20,000.

The arm64 build ran under `qemu-aarch64` as three cells of three shards, with an RSA intermediate as its authority and a stock etcd
as its global store, through five failovers and a revocation. Emulation on x86 does not show a weaker memory order.

These runs found three faults:

- A part that never reached its store logged nothing, as with another fleet's addresses. Only a change from up to down was logged.
- An empty `length:` or `key-skew:` in a drill took the default, since the check for a missing value knew only plain types.
- A secret saved as UTF-16, or below a comment line, was read with those bytes in it.

## Store members and the revocation list

etcd builds its own dialer from file names, and reads a revocation list only when it listens. So a stolen member that stayed at its address was still sent raft's messages.
No hook reaches that handshake: the transport is private, and is dialing before `NewServer` returns. A fork of etcd's client package, or a process-wide pool of roots with a constraint, would reach it, at
the price of carrying the fork or of one fleet for each process. Instead a member makes its own checked handshake with each peer whenever the list changes, and has etcd drop all traffic with a peer until it passes.
A fleet with no list pays nothing. That left a thief who takes over the address of a member that has already passed, so [the pool was added later](bugs/raft-dials-a-revoked-member.md).

## Trust and revocation in version 0.4

A certificate names its holder in one URI: `cellmend://FLEET/ROLE/NAME`, with `/CELL` added for an agent, a host or a member of a
cell's store. A peer is trusted if its chain ends in `certs/ca.crt`, is not [revoked](../docs/security.md#revoking), and its URI names this fleet. A caller also checks that the
server's certificate has the name of the agent or host that it expects, in place of its address. Each request then names the replica that it is meant for.

Keys are ECDSA P-256, in files of mode 0600.

| Role | Files | May |
| --- | --- | --- |
| `client` | `client.crt` | ask agents and replicas where a shard is |
| `viewer` | `viewer.crt` | that, and read status, faults and history, with `--as viewer` |
| `operator` | `operator.crt` | that, and give operator commands, place replicas, and read and write the stores. It can't send a token to a replica or a host. |
| `agent` | one for each | fence, promote and restart under a shard's global lock in any cell; use a cell-tier token, place and retire only in its own; write the global store and its cell's, and only holds in the others |
| `host` | one for each, which its replicas use | replicate [the shards that are placed on it](../docs/security.md#what-a-hosts-key-reaches); read and write [its own entries](../docs/stores.md#run-a-member) in its cell's store |
| `gateway` | one for each [PostgreSQL gateway](../docs/postgres-gateway.md#access) | tell a replica which address a client has, and whether it uses TLS |
| `store` | one for each member | be a member of a store |

| A replica admits | On the word of |
| --- | --- |
| the hosts of its cohort | its newest record |
| the host of an observer, or of a replica that is yet to join | a *placement*, which the agent or operator that placed it has signed. The host keeps that, and shows it when it is refused |
| the hosts of the replicas in a term change | the agent that fenced it |

A placement for joining the cohort ends once a record shows that the replica has joined, or has no place. Agents and `apply` ignore a registration that has
no such word behind it, and `cellmend faults` shows it as `not-placed`. In its cell's store a host can read no record or spec.
Agents give it every hold, and the specs of its own shards, [to keep](../docs/stores.md#hosts-keep-the-orders-too). They take back only what an agent has signed.

A signature outlasts its signer's certificate, but not its authority. A shard that was made by 0.3, or while any agent or host ran 0.3, serves every host
until [the upgrade is finished](../docs/upkeep.md#restart-or-upgrade-the-replicas). `cellmend status SHARD --json` shows `hosts_checked` in the record of one that does not.

No bundle has the password. A host's has `password.verifier`, a SCRAM verifier with a salt of that machine's own. With it a replica can check the password, or give it to a
new cluster, but nobody can log in. Only a machine with no verifier reads `password`. simdb's clients send the password inside TLS, so a simdb replica sees it:
in a fleet with both engines, give PostgreSQL's superuser another. In a fleet with [MySQL](../docs/mysql.md), a host's bundle also has `password.sha2`, a salted hash in MySQL's form.
A MySQL client too sends the password itself, inside TLS, at its first login to each run of a server.

Agents ask each server and gateway for its certificate every ten minutes, and [an alert](../docs/runbook.md#certificateexpiring) comes 30 days before the first end, and stays after it. They know
the `client`, `viewer` and `operator` certificates from `certs/issued.pem`, which `init` writes and their bundles carry. An older copy counts too while it is connected to one of them, and for an hour after.

- Each time the list changes, a store member ignores every other until it shows a certificate that is not revoked.
- The list also covers every certificate that `init` gave the holder earlier, in the same role and cell. Other programs refuse only those that `init` has kept in `certs/NAME.old`.
- A part does not start with a damaged list, or one that names an authority of `ca.crt` which did not sign it. One that is running keeps the last good list.
  The list of an authority that has been replaced revokes nothing. That of an intermediate one is checked only if you add it to `ca.crt`, and is obeyed either way.
- With an authority of your own, put its lists in `ca.crl`, in PEM. A list that is overdue stays in use, and raises [an alert](../docs/runbook.md#certificateexpiring).
