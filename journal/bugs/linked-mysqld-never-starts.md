# A linked mysqld never started

An outside check, by a model, found it. The server looked for its plugins beside the link.

Each start now follows the link. `TestARemoteClientCannotUseALocalAccount` starts its server through one.

The test fails without the fix, and passes on MySQL 8.4 and 9. The check that found the bug passes on 8.4.
Speed was not measured.
