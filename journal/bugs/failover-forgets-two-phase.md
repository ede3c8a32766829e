# A failover forgot that a slot gives prepared transactions

A tester of the clients and connectors found this, a model that had written none of the code. A subscriber turned `two_phase` on as it began to stream, and got a prepared transaction.
The shard wrote nothing more before its primary died. The new primary's slot had `two_phase` off, so it sent that transaction again at its commit, and the subscriber waited for its own prepared copy for good.

A slot's state travels only with a chunk of the log. The guard wrote a record for that purpose only when a slot was made or dropped. A slot's identity now includes whether it has two phases, and from where.
So that change has a write quorum before the consumer hears anything that rests on it. It costs one record for each such change.

The case `failover-forgets-that-a-slot-is-two-phase` shows it.
