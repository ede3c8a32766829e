# The history showed a term that never was, and hid what a repair did

## Found by

An outside check, by a model.

## How it showed

The restart of a hung member was listed as a new term, "none → s0010-d1". On the dashboard a rebuild on another host read like a restart, and a shard's hold had no reason.

## Cause

Every entry that took a shard's lock was taken for a term change. An entry named its fault and not its remedy, and the page left out the detail of any entry with a target.

## Fix

`Repair.NewTerm` is the one test, for the command line and the page. Entries name their remedy, and the page shows it with the detail.

## Cost

None.

## Test

`TestOnlyAChangeOfTermIsShownAsOne` and `TestTheDashboardsHistorySaysWhatWasDoneAndFitsAPhone` in internal/console.
