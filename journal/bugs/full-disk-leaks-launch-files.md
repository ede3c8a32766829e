# Each start on a full disk left a file behind

## Found by

An outside check under stress, by a model.

## How it showed

While a host's disk was full, every attempt to start a replica left an empty `launch.json.RANDOM`.

## Cause

A draft whose write failed was not removed.

## Fix

It is removed, and a launch file that is already right is not written again.

## Cost

None. Files that 0.2 left can be deleted.

## Test

`TestALaunchFileIsWrittenOnlyIfItDiffersAndLeavesNoDraft`.
