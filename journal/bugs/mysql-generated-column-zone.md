# A column computed from a TIMESTAMP differed on MySQL's followers

A model found it, in trials of what an applier computes by itself. A stored column `DATE(at)` had one day on the primary and another on its follower. A `CHECK` of that kind could stop every applier.

An applier computes such columns again, in the time zone of the transaction's `BEGIN` event. That has a zone only if the first write used one. Without it, the applier keeps the zone of whatever it ran last.
So even a session that set nothing was harmed by one that had. Plain replication of 8.4.2 and 9.6.0 does the same.

The port now keeps track of each session's `SET time_zone`, and the intake writes that zone into a `BEGIN` that has none. Once a feeder has given its applier another zone, it writes the server's own into the rest.
`TestAColumnThatIsComputedFromATimestampHasItsWritersZone` shows it.

Such transactions are copied once more, and are stored uncompressed. That cost was not measured. A zone that changes within a transaction, or in a trigger or function, is still not followed.
