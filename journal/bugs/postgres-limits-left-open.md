# PostgreSQL limits that stay open

All were known from the manual. A model wrote their cases. No fix was built for any, and the reasons below come from reading the code.

| Case in `cases/open` | What a fix needs |
| --- | --- |
| `every-replica-has-a-damaged-file` | To put one sound data directory together from several, file by file, at one point of the log. Only whole replicas are copied today. |
| `missing-session-library-keeps-clients-out` | To know that a standby would admit those clients. The setting is often the shard's own, and a failover would then only move the fault. |
| `declared-role-is-not-put-back` | To compare the catalog with the declaration, and not only its digest. That would also undo a revocation that an operator has made by hand in an emergency. |
| `raised-limit-cannot-be-lowered` | A start that is not a standby's, since a standby refuses a limit below the one in its log. Every server starts as one, so that none writes before it leads. |
| `superuser-reads-other-shards-backups` | To cover the repository for a server, and show only its own shard's folder. A root host's servers have no mount namespace, and a cover hides a volume that is mounted later. To cover each sibling instead misses later shards, and reads a network mount at each start. |

These have no case:

- An unlogged sequence's `bad magic number` on versions 15 to 17 needs a promotion within a slow checkpoint.
- A client's login to a template can stop a standby's replay of its clone, in [a race of milliseconds](census-login-stops-replay-of-a-clone.md).
- An idle server that has become unusable with no event is called healthy for over a minute.
- Access rules that shut everyone out [only together](unsupported-rule-locks-everyone-out.md) are not reported.
