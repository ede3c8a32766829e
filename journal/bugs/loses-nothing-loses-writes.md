# A promotion said `loses nothing`, and lost writes

## Found by

An outside check, by a model.

## How it showed

West had the primary, and was cut off. East failed over, took a write, and was lost with the global store. After a restore of the store, `region promote` said `loses nothing`, and that write was gone.

## Cause

The survey asked only whether the answers covered the newest record that they knew, and whether any had promised a later term. East's term change had needed none of them.

## Fix

If the global store is down, or was reopened since the record, a promotion is called lossless only if every member answers, is proven, and has promised no later term.
A whole write quorum would rule out an ordinary failover, but not a waiver among the silent members.

## Cost

After a restore of the store, or in a second run of a promotion that was cut short, some shards that lose nothing are shown as `MAY LOSE`.

## Test

`TestACoverProvesNothingWhileSilentMembersMayHaveAForgottenRecord`.
