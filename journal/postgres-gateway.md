# A gateway for PostgreSQL

A replacement has a new host and port, so a fixed connection string or proxy file loses its shard. Any proxy also hides the client
from `pg_hba.conf`, and one with a stale route could lead to another replica.

## Telling the replica who the client is

Only the last of these was built. The others were ruled out by argument, with no measurement.

| Option | Why not |
| --- | --- |
| route by the TLS server name, and pass the bytes through | needs a wildcard DNS name, and gives a client with no TLS no way to name a shard |
| a PROXY header | nothing authenticates it, so the replica would need a list of trusted addresses |
| apply the access rules in the gateway | a second copy of the rules, which could lag the primary's |
| an extra startup parameter | a port of version 0.1 would judge the gateway's address, and check the password before it refused the parameter |
| a packet of its own, inside mutual TLS | chosen. An old port refuses it unread. It names the replica and role too, so the replica checks the route. |

The `client` certificate could not serve, since every application that finds shards has it. So gateways have a role of their own.

Passing every address on unchanged would have widened access: beside an application, a gateway sees only 127.0.0.1, which a new cluster
lets in without TLS and which operators reserve for local work. So the replica puts the gateway's address in its place.

## Noticing a failover

Watching every shard's replicas would take three held requests a second for each shard, from each gateway. Instead a gateway follows three agents,
and asks the replicas only while a new session waits. One agent is not enough: it may be lost with the primary's cell, and a held request takes seconds to time out.
The news also ends the sessions of a frozen primary, whose kernel goes on answering keepalives.

## The rules in full

This is the detail behind [the manual](../docs/postgres-gateway.md), as of version 0.4.

### Restores that make databases

```sh
PGOPTIONS='-c cellmend.shard=s0007' pg_restore -C -h db.shop.example -U postgres -d postgres shop.dump
```

Such a restore connects again by the name of the database that it has made. If names also picked the shard, that could fill another shard's database.
So where the database's name has picked the shard, the gateway ends a restore's session at its `DROP DATABASE` or `CREATE DATABASE`, with SQLSTATE `0A000`, before the server gets the statement.
It knows a restore by the statements of `pg_dump`. Your own `CREATE DATABASE` works, and so does a restore into a database that exists.

`pg_restore` goes on after an error. If its database's name would lead to a shard, that shard refuses `pg_restore` under that name and role for the next five minutes, through any gateway.
The first refusal waits until that shard's primary has been told.

### Watching and stopping one

`cellmend status` lists the gateways, and says at its top if any is down. Every agent makes a TLS handshake with each at its `addr`, every 3 s, so let agents connect there.
A gateway is down after two failures in a row, which raises `GatewayDown` or `EveryGatewayDown`. Agents take the list from their own `cellmend.yaml`, which they read again by themselves.

With `--http 10.0.1.9:9187` a gateway serves two pages in plain HTTP. They need no password, and name no shard, role or client.
`/healthz` gives 200, or 503 while the gateway is full or draining. A shard that is down does not count. `/metrics` has the usual `process_` figures, and these:

| `cellmend_gateway_` | Meaning |
| --- | --- |
| `sessions`, `max_sessions` | Open sessions, and their limit. |
| `waiting_sessions` | Those that no replica has taken yet, as during a failover. |
| `logins_total`, `refusals_total` | Clients that have logged in, and those that it or a replica has refused, by SQLSTATE in the label `code`. |
| `moves_total` | Sessions that lost their primary between transactions. The label `outcome` is `moved` or `ended`. |
| `certificate_seconds_left` | Of the certificate that clients are shown. Agents watch that too, for the alert `CertificateExpiring`. |

On `SIGTERM`, as from `systemctl stop`, it drains. New sessions get `57P03`, on which libpq tries its next host. Each open one is ended with the same code as soon as it is between
transactions, with none waiting in a pipeline, and its client's machine has every answer, so it loses no work. The gateway exits once none is left, or after `--drain`.

### Sessions

| When | A new session | An open session |
| --- | --- | --- |
| the primary is moved on purpose | waits, and gets the new primary | finishes its transaction, and goes on there |
| the primary dies | the same | goes on there if it was idle and can move, and otherwise ends |
| the primary falls silent | the same | the same, as soon as the new primary is chosen |
| a standby is silent or not ready | gets another after 250 ms. It never gets the primary. | waits for it, unless it leaves the cohort |
| a standby has no connection left | gets another, or `53300` if all are full or several clients go for the last places at once | goes on |
| a standby is promoted | gets another standby | ends |
| a replica is replaced | finds the new one | ends with the old one |
| the stores are down | is served, also by a gateway that has just started | goes on |
| every agent is down | is served, if the gateway has heard from one since it started | goes on |

A session whose replica has left first gives its client all that has reached the gateway.
The gateway repeats no statement. A transaction that was committing when its session ended may or may not have committed.
Give clients a `connect_timeout` above a failover's length, such as 10 s, or they stop waiting first.

Standbys in the gateway's own `cell` are tried first, and the others in random order. Observers are not used.
So the sessions of `pg_dump -j` may reach different standbys, and fail: dump from the primary, or from one standby's own port.
A cancel request goes to its session's replica, and must reach the gateway that has the session.

The gateway follows three agents for changes, and asks a shard's own replicas whenever a new session gets no answer. A route that is out of date
costs only time: each session names the replica and the role that it is meant for, and any other replica refuses it.

### Stale standbys

A transaction on a standby, through a gateway, sees everything that was committed `--max-staleness` before it began. A standby that can't show that refuses
new sessions, which then get another, and ends each open one at its next transaction, with SQLSTATE `57P03`. That includes a transaction in a pipeline, within one query, or inside a procedure or a `DO` block.

The cause makes no difference: slow replay, a reader's lock, a stopped stream, or a primary that can't be heard. So a shard with no primary for longer than the
bound takes no readers either. To prefer old rows to none, run a gateway with a longer bound. A session at a replica's own port has no bound.

The bound holds through a pause of any one machine, even if none of its clocks advances. For that, the standby asks the shard's other members how old its rows are, after each transaction's first request has come.
One other member is enough if `k` is 1, and it need not be the primary, so reads go on during a failover. The first answer of each transaction waits for that round trip, which runs beside the query.
A standby that reaches no other member within 3 s takes no readers.

A transaction that has begun in time may finish, however far the standby falls behind. There are two exceptions, where the server's answers do not show whether another has begun:

- a `CALL` or `DO` outside a transaction block, and any statement outside one in a session that has prepared a `CALL` or `DO`;
- a `ROLLBACK TO` with more than a `RELEASE` after it in one request.

These are ended if the standby has passed the bound at any time since their request came.
