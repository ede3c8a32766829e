# With 6,000 tables, a switchover ended most sessions

An outside check, by a model, moved a primary under 80 sessions that only ran `select 1`. 48 to 72 of them were ended, as if their transactions had been too long.

A move surveys all sessions at once, and each survey searched every view, policy, default and constraint for calls that may leave something in a session.

A survey now reads only a digest of those rows' versions. One session of each login does the search, the others wait for it, and the gateway keeps the result until the digest changes.
The digest comes from the server, in the search's own snapshot, so nothing rests on when the log shows a commit. It still grows with the schema, though far more slowly than the search.

`cases/fixed/switchover-ends-sessions-of-a-large-schema` shows it.
