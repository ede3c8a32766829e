# A major upgrade changed rows in two more ways, and refused a sound cluster

A tester of the operator's tools found these, a model that had written none of the code. None takes a fault.

| What happened | Cause | Fix | Case |
| --- | --- | --- | --- |
| After an upgrade to 16, an audit table had a false row, and the replicas' indexes of it differed for good. | The upgrade drops the schema `public` that `pg_upgrade` makes again. That fired an event trigger on one copy only. No setting turns those off before 17. | The triggers are disabled for that transaction. | `upgrade-to-16-splits-the-replicas` |
| Stored rows with `["x",null]` became `["x","NULL"]`. A database with a default `role` could not be upgraded at all. | A database's defaults reached `pg_upgrade`'s sessions. | Those sessions set `array_nulls` and `role` themselves. | `upgrade-changes-null-elements` |
| A cluster that 15.1 had made was refused, since "built-in objects were dropped". `590aa022` upgraded it. | The check compares with what today's `initdb` makes. A minor release can add a function, and the names of TOAST indexes vary. | An object that nobody can drop does not count as dropped. | `upgrade-refuses-a-cluster-of-an-older-minor` |

None of the fixes has a cost that we know of.
