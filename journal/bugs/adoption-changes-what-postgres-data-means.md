# Adoption could change what a PostgreSQL cluster's data means

## Found by

A model, which read the code after an outside check had found such a bug on MySQL.

## How it showed

- A standby kept its own `timezone` and the like, so the first failover changed them.
- A value on the command line was lost if the surveying session hid it. That was always so for `search_path`, and for an application's own settings.
- `PGDATESTYLE` in the server's environment was lost.
- An edit that awaited a reload, an `ALTER SYSTEM` that the command line had overridden, or the group's own settings came into force with no word.

## Cause

`adopt` copied settings by where they came from, as one session saw that, and never compared values.

## Fix

It works out the server's own value of every setting that a session could change, except those known to leave results alone. It reads the postmaster's command line and environment for that, and has the server spell each value.
What came from those two is kept. A standby takes the primary's values. What the restart or the group would change all the same blocks the adoption.

To refuse a standby that differs would have been less code. But `adopt` there can't see the primary until the cut-over, when a refusal means a whole copy with writes stopped.

## Test

`TestEveryAdoptedMemberKeepsWhatThePrimarysDataMeans` and `TestAdoptionRefusesWhatWouldChangeTheMeaningOfData`.

## Cost

New refusals. A standby's machine needs the locales that the primary's `lc_monetary` and the like name. An unreloaded edit goes unnoticed if the surveying role or its database overrides that setting, or if the setting is an application's own.
