# Hosts in different time zones gave MySQL's replicas different rows

An outside check, by a model, found it. `ALTER TABLE ... ADD created DATETIME DEFAULT CURRENT_TIMESTAMP` gave 02:16 on the primary, and 16:16 on its successor.
A server's `time_zone` was `SYSTEM`, and the binlog has only that word.

A shard's first data now gets the zone `+00:00`, as an attribute of the guard's account, which goes with every copy. Each start puts that zone in the place of `SYSTEM`.
A declared zone still prevails. `TestHostsInDifferentTimeZonesHaveTheSameRows` shows it.

| Other way | Why not |
| --- | --- |
| Start every server with `TZ=UTC`. | Amid an upgrade, an old primary's `SYSTEM` would mean UTC on a new follower, even where all hosts have one zone. A wrapper of `mysqld` can also set `TZ` again. |
| Make `+00:00` the default for every shard. | An upgrade would move `NOW()` by hours under applications that keep local times. |

So data that was made earlier has no zone, and keeps its hosts'. Its docs asked for one zone on every host, or a declared one.

The cost is that a new shard can't follow summer time, unless it was adopted with its zone tables. Speed was not measured.
