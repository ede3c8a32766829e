# Every apply of settings to an adopted cluster asked for a roll

## Found by

An outside check of backups and adoption, by a model.

## How it showed

After a change of `work_mem`, `apply` asked for a restart for `listen_addresses`, and again after a roll.

## Cause

The server marks a setting as awaiting a restart whenever a file's value differs from the command line's.

## Fix

Fixed settings are left out of that list.

## Test

`TestOnlyASettingThatARestartWouldChangeAwaitsOne`.
