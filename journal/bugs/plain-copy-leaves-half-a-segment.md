# A command that writes in place left half a segment in the archive

## Found by

An outside check of backups, by a model.

## How it showed

A primary died in the middle of a script that compressed into the archive. The next primary's script refused to replace the half file, and a restore stopped there.

## Cause

The command gave the file its final name before it was whole. Version 0.3 searched a command and its scripts for folders, and completed any half copy that it found there.
That could not work for a command that changes the bytes, works its folder out, or writes over the network.

## Options

The count is of the 11 earlier fault cases that set a command by hand, read one by one.

| Option | Cases whose command would still run | Why not |
| --- | --- | --- |
| Search harder for half files | 11 | No search can tell half a compressed file from a whole one. |
| Accept only the built-in archiver, the manual's exact command and the three tools | 1 | It refuses the command in PostgreSQL's own manual, and `mountpoint -q … &&` before ours, though the guard can make both safe. |
| Let every lab vouch for its commands | 11 | The lab would no longer show what a fleet does. |
| Also accept plain copies, by a closed list of programs, and check what they leave | 10 | Kept. The other names a program that is not installed. |

## Fix

`cellmend-postgres archive` stores a file whole or not at all. `internal/archivecmd` knows that, one call of pgBackRest, WAL-G or Barman, plain copies, and commands that write nothing.
Any word that it does not know makes a command unknown. `apply` and `adopt` refuse such a command, and the server's filter fails the archiver's attempt to start one, unless the group vouches for it.
After a plain copy the guard runs the built-in archiver on the same file, which completes and syncs it, and only then moves the mark.

An upgrade must not stop an archive, and an alert would stall the roll. So a primary that inherits a mark of version 0.3 notes its command's digest there, and that one command goes on running.

## What failed

At first the guard only completed a copy that it found in the folder. An outside check then showed that `test -f A/%f || cp %p A/%f; sync A` reports success while `cp` fails, which left holes with no alert.
The guard now stores the file itself in that case.

## Cost

For a plain copy, one more read of each segment in the folder. A refused archiver exits, and the server starts the next within 10 s. WAL-G and Barman were not run.

## Lines

The search for folders went, 139 lines. The archiver and its command are about 120, the knowledge of commands 210, and their use by a replica about 110.

## Test

`TestACommandThatIsNotUnderstoodIsNeverRunAndLeavesNoGap`, `TestAScriptThatRanUnderTheLastVersionGoesOnRunning`, `TestHalfACopyThatADeadPrimaryLeftInTheArchiveIsCompleted`,
`TestACopyThatHidesItsFailureLeavesNoGap`, `TestOnlyCommandsThatAreUnderstoodAreAccepted`, and cases/fixed/plain-copy-leaves-half-a-segment.
