# An external etcd's own backup is refused at a new address (open)

## Found by

An outside check of the core, by a model.

## How it showed

`store reopen` and the agents refused a backup from before the last reopening.

## Cause

It can't be told from a store that the fleet has left (store/home.go). The message should at least say to empty it.

## Fix

None has been tried.

## Test

cases/open/restored-etcd-refused-at-new-address, which is expected to fail.
