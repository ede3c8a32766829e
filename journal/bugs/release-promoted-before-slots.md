# A release that promoted destroyed catalog rows that logical slots need

## Found by

A tester, a model that had written none of the code.

## How it showed

A consumer was behind a rename and a truncate. After `release --promote` its slot counted as valid, but each read failed with `could not map filenode`. Behind a `VACUUM FULL` of `pg_attribute`, a read crashed the server.

## Cause

The release promoted the data before it restored the slots. For that moment the server was a primary with no slot, and it pruned the catalog as it started.

## Fix

The slots are restored first, as in any other promotion. Their names are stored in the ledger before that. Otherwise, from version 16, the next run of a release that was cut short would take them for the standby's own, and invalidate them.

## Cost

One more write of the ledger.

## Tests

`TestAReleaseThatPromotesKeepsTheCatalogRowsThatSlotsNeed`, and the case `release-promote-prunes-a-slots-catalog`.
