# What a stolen key, or a host that is broken into, still reaches

The manual admits each of these. A model went through them by reading the code. None is fixed, except as noted, and no other change was tried on a running fleet.

**A simdb or MySQL host sees the fleet's password.** A stock client sends the password itself: `redis-cli` with `AUTH`, and MySQL's whenever the server asks for a full login.
The manual gives every shard that one password, and TLS passes through MySQL's gateway. So whatever such a host hears opens every other shard, and no change to the servers can prevent that.
A password for each shard would, but every documented connection string would stop working. simdb's own client could send a proof, but it must also serve older replicas, and a host that lies would claim to be one.
One way was closed: `cellmend-postgres exec` gave the password to any PostgreSQL host that asked for it in plain text. `TestExecDoesNotGiveThePasswordToAHostThatAsksForIt` shows that.

**A host keeps a retired replica's placement.** An honest host deletes it at the retirement, so a later thief finds none. A member's is spent by the next record.
An observer is in no record, and agents replace one with the global store down, so a primary can't tell that it has been retired. A placement that expired would cut every observer off in a long outage
of the agents. A list of retired observers in the record would bind only from the next term, and would miss those that agents replace. Revoking the host's certificate ends its access within 5 s.

**An agent's key can disturb any shard, and a host's its own.** Any agent must be able to fail a shard over when the other cells are lost, and a primary must believe its followers' acknowledgements.
Outlasting one part that lies takes four members and signed quorums, where a cohort may have three. That is another protocol.

**Your own etcd checks no role or revocation.** A client talks to it directly, so no code of cellmend's is on the path. A store that trusts the fleet's authority is [refused](viewer-writes-external-store.md), and the default store checks both.

**A shard from 0.3 serves every host until the upgrade's last `apply`.** Its observers have no signed placement, and a host can register any replica. So a sound observer and a stranger look the same until
the operator's key has vouched for the list. Closing it sooner would cut off observers amid an upgrade. The shard is as open as it was under 0.3.

**Adopted and 0.1 clusters take clients with no TLS, and disks are not encrypted.** Such a cluster applies its own `pg_hba.conf`, as the plain server did, and tightening that would shut out clients that work.
The default rules of 0.1 raise an alert. Stock PostgreSQL does not encrypt its files either, and nothing promises that.
