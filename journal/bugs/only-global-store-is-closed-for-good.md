# A fleet's only global store can be closed by mistake

## Found by

A tester, a model.

## How it showed

A store is restored, and later goes back to a disk image from before a change of address. Agents reach it before `store reopen`, and close it. That command then refuses it, so it must be emptied. `92c9a090` does not do this.

## Cause

By reading: the rule that [closes a superseded store](restored-store-splits-fleet.md) takes it for the one that was left behind.

## Fix

Not attempted. The rule stays, since two stores that both commit terms are worse.

## Test

`cases/open/only-global-store-is-closed-for-good` is expected to fail.

## Cost

None yet.
