# A fleet's only global store could be closed for good

## Found by

A tester, a model.

## How it showed

A store was restored, and later went back to a disk image from before a change of address. Agents reached it before `store reopen`, and closed it. That command then refused it, so it had to be emptied. `92c9a090` did not do this.

## Cause

The rule that [closes a superseded store](restored-store-splits-fleet.md) took it for the one that was left behind. To an agent the two look the same.

## Fix

Agents still close it. `store reopen` now asks each address alone, and if the closed store answers at all of them, those of its supposed successor too, it moves the fleet there.

The operator's word alone would not do. With an old file and a successor that still runs, agents would reach both stores through one list of addresses, and open both.

The first version was content with one shared address. A tester, a model, gave that address back to a lost region's store and reopened it, while the site's store still had a quorum. Both then committed terms.
The closed store must now have a majority of its successor's addresses, and be of the latest era.

## Test

`TestAClosedStoreIsReopenedOnlyIfItAnswersAtEveryAddress`, and `cases/fixed/only-global-store-is-closed-for-good`.

## Cost

That reopening needs every member and every cell's store, and takes 4 s more.
