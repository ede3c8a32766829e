# A MySQL grant on `shop\_eu` gave nothing

An outside check, by a model, found it. A shard runs with `partial_revokes`, under which a grant's database is no pattern, so the backslash counted as a letter. The `GRANT` succeeded.
So did one on `shop%`, and a `REVOKE` of either from an account with a global privilege, which then took nothing away.

The setting can't go, since it alone keeps `admin` from the schema `mysql`. So the port takes the escapes out of a query, and refuses what is still a pattern. It can't reword a procedure or a prepared text,
and refuses those too. Adoption does the same to stored grants. One that comes through computed text, or from an earlier release, raises an alert, and can be revoked as it is spelled.

A bare `_` that matches no database yet is taken for itself, so it won't match later ones. `TestAGrantThatSucceedsHasDoneWhatItSays` shows the rest.
