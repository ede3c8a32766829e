# A major upgrade undid changes to built-in objects

An operator who had changed one of PostgreSQL's own objects, such as the mapping of the text search configuration `english` or the context of a cast,
got the original back from `cellmend upgrade`, with no word. Queries then gave other answers. The builder had listed this as a known issue,
and a model that had not written the code mended it. No release had it.

The census counted only objects with a user's OID. It now also compares each database's built-in objects with those of `template0`, part by part,
and refuses any difference that the new cluster does not show. Grants in `pg_catalog` pass, since `pg_upgrade` repeats them. A schema `public` that was dropped is dropped again.
A fresh `initdb` would be a worse yardstick, since a cluster keeps the catalog of the minor release that made it.
In `template0` itself, whatever has a later transaction ID than `initdb`'s last is refused.

The full comparison is skipped in a database whose built-in rows have the same count and sum of transaction IDs as the template's.

`cases/fixed/upgrade-undoes-changes-to-built-ins` shows it.
