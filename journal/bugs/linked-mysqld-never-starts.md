# A linked mysqld never started

An outside check, by a model, found it. The server looked for its plugins beside the link.

Each start now follows the link. `TestARemoteClientCannotUseALocalAccount` starts its server through one.

Speed was not measured.
