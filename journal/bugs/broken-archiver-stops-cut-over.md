# An archive whose command was not found passed inspection

## Found by

An outside check of an earlier fix, by a model.

## How it showed

The cut-over then filled the disk with copies of the backlog, and the shard stayed down.

## Cause

The check needed an archiver's process, and such a command ends that for 10 s at a time.

## Fix

It goes by `archive_mode`.

## Test

`TestAdoptionRefusesAnArchiveThatHasJustFailed`.
