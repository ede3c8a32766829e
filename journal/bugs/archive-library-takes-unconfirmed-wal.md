# An archive_library archived writes that had no quorum

## Found by

The author of the hold on `archive_command`, and then a case.

## How it showed

With both followers stopped, `basic_archive` stored a segment with a commit that a failover could discard.

## Cause

The guard held the archiver as it started a command, and a library starts none.

## Fix

A server that starts with a library is also stopped whenever it opens a file only to read it. The archiver's calls wait as for a command, and all others go on at once.
The filter can't change while the server runs, so the library is pinned on its command line.

## Cost

With a library, each such call takes a round trip to the guard, and a login makes several. A change of `archive_library` takes a restart.

## Test

`TestAnArchiveLibraryGetsNoSegmentUntilItHasAQuorum`.
