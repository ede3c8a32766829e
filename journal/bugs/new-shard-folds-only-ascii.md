# A new PostgreSQL shard folded only the case of ASCII

## Found by

An outside check, by a model.

## How it showed

`'É' ILIKE 'é'` was false, and `lower('É')` was unchanged. A dump from an ordinary server loaded with no warning, and then matched other rows.

## Cause

A cluster with no declared locale was made with `C`.

## Fix

It gets the order of `C` and the character classes of `C.UTF-8`. [The default locale](../default-locale.md) has the reasons, and says how groups stay alike.

The check of a standby's libraries kept its last answer whenever a database could not be asked. A catalog too large to be read in 5 s would have kept it for good. A timeout now counts as a mismatch.

## Test

`TestANewShardFoldsEveryCaseAndSortsByCode`, `TestAnotherCLibraryMattersOnlyToKeysThatFoldOrClassifyText`, `TestAGroupsNewShardsTreatTextAsItsOlderOnesDo`,
`TestAGroupThatIsMadeDuringAnUpgradeHasOneLocale` and `TestAStandbyWithAnotherLibraryIsNotTrustedOnceItsCatalogIsTooSlowToAsk`.

## Cost

Every machine needs the locale `C.UTF-8`. A shard with an index such as one of `lower(name)` now needs the documented steps when the C library is upgraded.
