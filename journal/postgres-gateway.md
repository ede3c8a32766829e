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
