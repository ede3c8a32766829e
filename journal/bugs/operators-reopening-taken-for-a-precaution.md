# `store reopen` could give a forgotten epoch again

## Found by

A model that read the change which gave precautions the next epoch. No release has it.

## How it showed

In a simulated store. An operator who puts a store's disks back is told to run `cellmend store reopen`. A store of one member is doubted by then, and the command took epoch 1, in which a forgotten term had been committed.
It also marked the reopening as a precaution, so a group's `trust-reboots` would have lifted rule 6 for a store that was known to have gone back.

## Cause

The command shared the agents' rule, which goes by the mark alone.

## Fix

An operator's reopening is always a full one, by the clock. It costs what any such reopening does: `vouch` no longer lets an exposed shard do without a cell's store.

## Tests

`TestAnOperatorsReopeningOfADoubtedStoreIsNoPrecaution`. The variant `precaution` of cases/fixed/machine-on-an-older-disk-loses-writes has a real store forget a precaution with no operator.
