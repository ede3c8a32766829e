# `remove` said that no agent knew a host whose cell's store was down

## Found by

An outside check of upkeep, by a model.

## How it showed

The error suggested that the host had been removed already. Nothing was changed.

## Cause

A placement leaves out the hosts of a cell that has no current view, and `remove` and `rebalance --spare` did not look at that.

## Fix

They name that cell instead. It costs nothing.

## Test

`TestRemoveNamesTheCellWhoseHostsItCannotSee` in cmd/cellmend.
