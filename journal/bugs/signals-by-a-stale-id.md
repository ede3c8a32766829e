# A signal could reach a stranger

## Found by

An outside review of `590aa022`, by a model that read the code. Two jobs of a soak had been killed with no known cause, and `cases/lib/disks.py` was the best suspect. No such kill has been caught in the act.

## Cause

The guard listed its server's processes and then signalled them by id. If it was paused or starved in between, the id could belong to another shard's backend, and a `SIGKILL` would crash that server.
The check of a decoding even sent its `SIGINT` just when the process had gone. The cases' power cut killed ids that it had listed before several commands.

## Fix

`child.Signal` takes a handle, asks whether that is still the process that is meant, and signals through the handle. A server's process must still be its postmaster's child.
The cases' `Pid` remembers when its process started, and does the same.

Three kills of a whole process group stay as they were: of a tool, of `pg_upgrade`, and of a program that did not become a node. A group's id is not given out again while any member lives,
and a handle can signal a group only from Linux 6.9 on.

The list of a server's children is also read outside its lock now. One starved child used to hold up every other user of that list.
`Kill` still reads the titles before it signals. It has to wait for those processes to get a processor in any case, and a deadline there could leave half a file in the archive.

## Cost and test

A signal costs three more system calls. `TestASignalReachesOnlyTheProcessThatIsMeant` shows the rule. No test makes the kernel give an id out again.
