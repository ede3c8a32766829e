# An adopted cluster's timelines took numbers that its archive had already

## Found by

An outside check of backups and adoption, by a model, as a lead that it had not run.

## How it showed

`adopt` accepted a primary on timeline 1 whose archive had `00000002.history`, as a trial restore that archived leaves. The first promotion makes a file of that name, which the archive must refuse or overwrite.

## Cause

A shard numbers its timelines by its terms, from the adopted one on, and never reads the archive.

## Fix

`adopt` refuses if a folder that `archive_command` names has a file of a later timeline. Other archives are [asked for their history files](adoption-fails-after-the-stop.md).

## Test

`TestAdoptionRefusesAnArchiveThatHasALaterTimeline`.
