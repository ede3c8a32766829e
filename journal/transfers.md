# Transfers that go on while bytes move

In 0.1 a fetch had one second to bring up to 1 MiB, and its timeout was also the evidence of silence. On a link of 10 Mbit/s the same
batch was asked for again for ever, and an entry over 15 MiB needed a whole copy. Only the last design below was built. The others
lost on reasoning.

| Design | Against it |
| --- | --- |
| The transport extends a timeout while bytes arrive. | The guard would not see the progress that it must report, and the simulation would not exercise it. On a shared connection, one call's bytes would keep another's alive. |
| Every fetch on a second connection. | Each failover would wait for a new handshake, and idle shards would hold twice the connections. |
| A small answer, and the rest in parallel pieces. | Every large batch would pay another round trip. |
| Repeat an overdue request while the first is still out. | The repeat queues behind the first, on the same connection. |
| Ask for what the link carries in 250 ms, and change lanes only while answers are large. | A link that slows suddenly loses the one answer in flight, and may look stalled for a moment. |

Small fetches stay on the first connection, and are still the heartbeat. While answers are large they take a second one, and held
questions on the first show who is alive. Parts are named by a checksum of the whole, so a pull in a term change can finish what a
stream began. The window stops shrinking at 16 KiB: a smaller one would creep through a link that drops all large packets, and hide it.

On PostgreSQL, a load that needs 7 s of a 10 Mbit/s link paused writes for 7.0 s, and a 12 MiB record that needs 2 s of 100 Mbit/s
paused them for 2.2 s, with no term change. Timeouts now also grow with the measured round trip. With 400 ms added each way a held
fetch used to time out every time, and a commit now takes at most two round trips.

## Strangers on a port

The API port let 1,024 handshakes run and made the rest wait, so 3,000 idle connections kept peers out. Closing the oldest is not enough,
since a flood that reconnects turns over every place faster than a far peer can shake hands. A newcomer now displaces the oldest of the
largest crowd: the connections from one address that have, or have not, sent anything. A flood from more than 1,024 addresses, or of
half-made handshakes from the peer's own, can still make a far peer try again.
