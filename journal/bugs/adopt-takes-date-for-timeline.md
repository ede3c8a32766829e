# `adopt` took a file named by its date for a later timeline

## Found by

An outside check of recent fixes, by a model.

## How it showed

With `20270105.tar` in the archive's folder, `adopt` refused a sound cluster. The check was new, and 0.2 does not have it.

## Cause

Any name that began with eight hexadecimal digits counted as a WAL file.

## Fix

Only the names of segments and history files count. It costs nothing.

## Test

`TestAdoptionRefusesAnArchiveThatHasALaterTimeline`.
