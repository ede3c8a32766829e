# The default locale of a PostgreSQL shard

A new shard should fold the case of all of Unicode. Its order must not differ between machines, since a standby with another order would miss rows in its indexes.

## Options

| Option | Why not |
| --- | --- |
| `en_US.UTF-8`, or ICU | The order changes with the library, so every upgrade of a machine needs a `REINDEX`. |
| `C.UTF-8` for both | The server sorts through the C library, and does not use a plain index for `LIKE 'a%'`. |
| The builtin provider, on 17 and later | Text search still takes its letters from the C library, so the check below is needed anyway. And a database that is made with `LC_COLLATE 'en_US.UTF-8'` inherits the provider, and sorts by code with no warning. |
| **The order of `C`, with the classes of `C.UTF-8`** | Chosen. It is the same on 15 to 18, and compares bytes as before. |

These were weighed by PostgreSQL's documented behaviour. None was timed.

## What a standby compares

Each version of the C library knows more of Unicode, so `lower` can differ between machines for new letters. The server tells that version only for a locale whose order depends on it.
The guard therefore asks `getconf` when it starts a server. Where the versions differ, a database counts only if an index or a partition key calls something that folds or classifies letters.
To count every expression and partial index would have barred most standbys during each upgrade of the machines. Functions and operator classes that are not built in are taken to fold.

## Keeping a group alike

When a group with no declared locale grows, `apply` asks one of its running shards which default it has, and stores `C` for the new shards if that is the answer.
A mark in the spec would have needed no question, but would be wrong for an adopted shard, and gone after the loss of the stores. The question is one that the last release answers too.

While any host or agent is older, a new group gets `C`, since some of its shards would get that anyway. A group that is made under a hold is exempt, since it may adopt data.
