# A moved JDBC session lost a setting that it had made with `prepareCall`

## Found by

A tester, a model.

## How it showed

After `{? = call set_config(?, ?, ?)}` and a switchover, the session committed rows with no tenant.

## Cause

The driver sends the result's place as a first parameter of type `void`, which the server drops from the call. The gateway took that for the setting's name.

## Fix

A statement that names a setting by a parameter, and declares any `void` one, leaves the name unknown. Its session is ended at a move.

## Test

`TestAVoidParameterLeavesTheNameOfASettingUnknown` and the case of this name failed without the fix.

## Cost

Such a session gets `57P01` at a move.
