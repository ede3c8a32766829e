# `restore --lost` made a cohort of nine

Found by an outside check, by a model.

## How it showed

All three members' machines were lost, and the restore came a minute later. The cohort then had nine members.

## Cause

No replacement could take a copy, so each member got three. The restore took in all that were ready.

## Fix

It takes one for each member.

## Test

`TestARestoreReplacesNoLogUntilEveryWriteQuorumIsFenced`, and `cases/fixed/lost-restore-triples-the-cohort`.

## Cost

Nothing that was measured.
