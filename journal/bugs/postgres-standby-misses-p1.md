# A PostgreSQL standby misses P1 for a wrong setting, or on a slow disk

## Found by

The project's drills, and an outside check by a model.

## How it showed

A standby whose `shared_preload_libraries` named a missing library took no readers for 30 s after a restart. With syncs of 50 ms, a killed standby took readers after 65 s. Its replica does not need the server to acknowledge.

## Cause

Nothing undid an operator's setting, and a copy [keeps it](alter-system-undone-by-a-copy.md). After a crash, a server syncs each of its files in turn.

## Fix

**The setting.** Each replica keeps two copies of its configuration files, in its data directory so that a copy has its source's: those that its server last started with, and the latest since then that the server's own program
finds no wrong line in. After two failed starts that do not blame the data, it starts from the newer and then from the older. It reports the refusal as its error, and so a roll stops there as before.

The copies take the files' place only until the postmaster has read them, and a reload then takes what it can from the operator's. Moving the wrong files aside for good was rejected. It would drop a sound
`ALTER SYSTEM` that was made beside the wrong one, and `ALTER SYSTEM RESET` could no longer be the cure. One copy is not enough, since a reload accepts a missing library.

Version 0.3 put the earlier values on the command line instead. That could not cure a line that does not parse, and it guessed from the error's text which setting had to change before the alert could end.
The alert now ends when the files have changed and the server finds nothing in them that is wrong or waits for a restart.

A promotion that restarts the server for its slots falls back at the first failure. At first it did not, and an outside check by a model found such a shard down for good, since each try began the count anew.
That check found two more faults. The guard took the refusal for a database that had stopped, so such a replica gave no copy; it is now a field of its own, which only the status shows as an error.
And failovers spread a `max_wal_size` that a reload accepts and a start refuses, until no server started. The older copy covers that.

Starting with no such setting was rejected, since it could drop an audit's library unasked.

**A library that the machine has lost.** No copy of the settings helps there, so the replica reports `host-unfit`, and is replaced as one with a bad disk is, while its mends go on. The server's error is the same for a mistyped name.
So each start that succeeds records `shared_preload_libraries` and `dynamic_library_path`, and the machine is blamed only if the settings still give just those. Comparing the files would miss a name that is declared or given with `--set`.
Reporting it as `database-unusable` was rejected, since that fault's remedies include a whole copy over sound data. A first version let a replacement join that could not start either, when every machine had lost the library. The original now keeps its place until another's database runs.

**The syncs** are in [a file of their own](slow-disk-delays-restart.md).

## Cost

A file `cellmend_settings` in the data directory, which takes the place of 0.3's `cellmend_settings.json`, and a run of `postgres -C` after each change of the files.

## Test

`TestStandbyStartsFromTheLastFilesThatLoadedWhicheverHasAWrongLine`, which failed with no copy tried, `TestStandbyFallsBackOnWhatVersion03Recorded`, `TestAFileThatACrashLeftAsideIsPutBack`,
`TestStandbyThatDoesNotStartWithANewSettingRunsWithItsLast`, `TestPromotionThatRestartsTheServerForItsSlotsFallsBackAtOnce`, `TestStandbyFallsBackFromASizeOfWALThatOnlyAStartRefuses`, `TestPrimaryThatHasFallenBackOnItsEarlierSettingsSaysSoAndIsSound` and `TestCopyOfAServerThatHasYetToMeetABadSettingStarts`. `TestOnlyALibraryThatTheServerRanWithIsPutDownToItsMachine` covers the lost library, and cases/fixed/lost-library-keeps-standby-down the replacement.
