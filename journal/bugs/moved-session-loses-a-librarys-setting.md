# A session moved though compiled code may have given it a custom setting

**Found** by a model, as it checked the list of libraries that let a session move. An outside check, by a model, had noted that the list was untested.

**What happened.** A session set `app.tenant` in a computed query that it gave to `crosstab`. The gateway saw no such name, and moved the session.

**Why.** A library that is not on the list keeps a session from moving, so only listed ones can make a setting unseen. The list had been written from memory. `tablefunc` runs any SQL that it is given as a value,
as do the server's own `ts_stat` and `ts_rewrite`. `postgres_fdw` keeps sessions on other servers, which have state of their own.

**The fix.** A session that has used any of the four is ended with `57P01`. A test reads the imports of every installed library that is listed, and fails if one can change a setting, run SQL or connect, unless it is one that is understood.

**What is left.** The test says nothing of a library's private memory, or of listed ones that are not installed. It has run on the modules that come with 15 and 18, and on pg_cron. The other outside ones were [judged later](moved-session-loses-a-setting-made-through-pg-repack.md).

**Cost.** Such sessions no longer move.

**Test.** `TestNoInstalledLibraryThatLetsASessionMoveCanMakeUpASetting`, `TestEveryWayToNameACustomSettingIsFoundOrKeepsTheSession` and `TestMoves/doubtful_sessions`. Each failed without the fix.
