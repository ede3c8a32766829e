# A MySQL copy dropped the kept log

An outside check, by a model, found it. A reader that was a little behind got error 1236 from a replica that had taken a copy, which had only the entries that its server needed.

A copy now has all of its source's log, so it is larger by up to `--keep-log-mib`. `TestACopyHasTheKeptLog` shows it.

The test fails without the fix, and passes on MySQL 8.4 and 9. The check that found the bug passes on 8.4. So does the upgrade drill, from the last release.
Speed was not measured.
