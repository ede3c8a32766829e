# Restore took the backup of another fleet of the same name

## Found by

An outside check of the operator's tools, by a model.

## How it showed

A trial fleet's specs replaced the real one's, and most keys read as absent.

## Cause

A store's mark has only the fleet's name and the cell.

## Fix

`store snapshot` first writes the fleet's certificate authorities into the store, and `restore`, which can ask nobody, compares them. Where that says nothing, agents refuse a store whose records or specs have another id (store/foreign.go).

## Cost

A backup from before the authority was replaced needs `--earlier-authority`. One made by 0.2 names no authority, so only the agents' check covers it.

## Test

`TestRestoreRefusesTheBackupOfAnotherFleetOfTheSameName` in internal/store/member, and `TestTheBackupOfAnotherFleetIsRefused` in internal/store.
