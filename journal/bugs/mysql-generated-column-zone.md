# A column computed from a TIMESTAMP differed on MySQL's followers

A model found it, in trials of what an applier computes by itself. A stored column `DATE(at)` had one day on the primary and another on its follower. A `CHECK` of that kind could stop every applier.

An applier computes such columns again, in the time zone of the transaction's `BEGIN` event. That has a zone only if the first write used one. Without it, the applier keeps the zone of whatever it ran last.
So even a session that set nothing was harmed by one that had. Plain replication of 8.4.2 and 9.6.0 does the same.

The port now keeps track of each session's `SET time_zone`, and the intake writes that zone into a `BEGIN` that has none. Once a feeder has given its applier another zone, it writes the server's own into the rest.
`TestAColumnThatIsComputedFromATimestampHasItsWritersZone` shows it.

Such transactions are copied once more, and are stored uncompressed. That cost was not measured. A zone that a trigger or a function sets is still not followed.

My first fix took every `SET` that the port saw for done. A tester, a model, showed that one in an untaken branch, or after the `COMMIT` in the same command, then gave followers a zone that the write never had.
Now only a `SET` before all work counts at once, and the server is asked about any other once no transaction is open. Until then, a transaction can't write such a table.
