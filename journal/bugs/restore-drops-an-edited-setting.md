# A restore dropped a setting that had been added by hand

Found by a tester, a model.

## How it showed

A line was added to a primary's `postgresql.auto.conf`, and replicated. After a restore to before that, the same replica led without it.

## Cause

The fix for [a lost `ALTER SYSTEM`](cut-off-alter-system-comes-back.md) counted only an answered statement as acknowledged. Any other value survived only through the note in the catalog, which a restore takes back.

## Fix

The watcher that notes an edit also waits for a quorum to have the note, and then stores the file as acknowledged.

## Test

`TestARestoreKeepsAnEditByHandThatAQuorumHad`, and the case of this name.

## Cost

One wait for a quorum and one synced file for each edit. The wait lasts up to a second, and is tried again if it fails.
