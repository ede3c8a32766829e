# A semi-synchronous replica could not read the log

An outside check, by a model, found it. Such a replica expects a header before each event, and the guard sent none.

It now sends one to a session that has announced itself so, and never asks for an acknowledgement. `TestASemiSynchronousReplicaWithTheDefaultIDFollowsAShard` shows it.

The test fails without the fix, and passes on MySQL 8.4 and 9. The check that found the bug passes on 8.4.
Speed was not measured.
