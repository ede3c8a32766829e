# A session could move without a setting that it had made through pg_repack

**Found** by `TestNoInstalledLibraryThatLetsASessionMoveCanMakeUpASetting`, when an outside check, by a model, ran it with pg_repack, pg_partman and pgAudit installed.

**Why.** pg_repack was on the list of libraries that let a session move. Its `repack.repack_apply` runs SQL that it is given as a value, so it can make a custom setting whose name the gateway never sees. That was confirmed on pg_repack 1.4.8.

**The fix.** pg_repack is off the list. The other listed libraries that do not come with PostgreSQL were then read in their upstream source:

| Library | What it does | Verdict |
| --- | --- | --- |
| pg_partman_bgw | It exports no SQL function, and runs SQL only in its own workers. pg_partman's functions are PL/pgSQL, which a survey reads. | stays |
| pgAudit | It runs two fixed queries from event triggers. It keeps a count of the session's statements for its log lines, which begins again in a new backend. | stays |
| PostGIS | It reads `spatial_ref_sys` and the catalog, and one function creates a table with quoted names. | stays |
| pgvector, wal2json, pg_stat_kcache, pg_wait_sampling | They call nothing that the test looks for. | stay |

The test knows each of these, so it does not fail merely because a machine has one of them. It has not run on the built libraries of the last two rows.

**Cost.** A session that has written to a table while that was being repacked has loaded the library through its trigger. It gets `57P01` at its next move.

**Test.** That test, and `TestOnlyAnUnknownLibraryKeepsASession`. Both failed without the fix.
