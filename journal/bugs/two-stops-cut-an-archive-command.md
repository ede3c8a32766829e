# Two stops of one server could cut its archive command short

## Found by

The soak, in which `TestEveryStopOfAServerSparesItsArchiveCommand` left half a segment in the archive. The bug was in no release.

## Cause

Since [the guard completes a shutdown that it sees](cleanly-stopped-primary-lost-its-data.md), two goroutines can stop one server at once. Each kills the archiver first, so that the postmaster's signal misses the command.
The second found no archiver, since a dying process has no title. It went on before the postmaster had noted that end, and the signal then reached the command's process group.
We read that order of events from the code, and did not watch it.

## Fix, cost and test

The second stop now waits for the first to end the archiver, which costs nothing otherwise.
On crowded cores, that test failed 25 of 84 runs without the lock, and none of 84 with it. Those runs were cut off after 20 s, where a pass takes a few.
