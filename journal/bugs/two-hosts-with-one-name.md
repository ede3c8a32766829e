# A second host took a live one's name

## Found by

A public report about another controller (Patroni), which a model then tried on this one.

## How it showed

After the second had stopped, the first counted as gone, and its replicas were not repaired.

## Cause

A host overwrote whatever had its name, and looked again only under a new mark or lease.

## Fix

A host's presence key holds its address, and another address can't take it while its lease lasts. A host compares its entries again each time that it has had to write that key.

## Cost

A host that restarts at a new address waits up to 8 s for its old lease.

## Test

`TestASecondHostOfOneNameIsRefusedWhileTheFirstLives` in internal/store.
