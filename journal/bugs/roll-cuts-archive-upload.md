# A roll cut an upload to the archive short

## Found by

An outside check of the operator's tools, by a model, before the filter was released.

## How it showed

An `archive_command` that sends with libcurl or libpq failed in mid upload when its replica was restarted after a switchover.

## Cause

The command outlives its server, and has the server's seccomp filter. The kernel fails every filtered call once no process listens. The guard also stopped listening when the server's log closed, which a command that redirects its output does not keep open.

## Fix

The listener is served until no process has the filter. If any is left 50 ms after the postmaster has ended, a process of its own, `keep-commands`, takes the listener over.
At first that was the guard's child, and the lab killed it with the guard. It is now an orphan, as the command is.

## Cost

One more process while such a command runs.

## Test

`TestAnUploadToTheArchiveOutlastsItsReplica`.
