# Two agents placed and retired replacements for ever

## Found by

A tester, a model.

## How it showed

One agent could not reach the primary's machine in its own cell. It placed a replacement, which the cell's other agent retired, again and again. Each left a copy on a disk.

## Cause

After 15 s with no word from the primary, the agent took its own evidence for enough. Both repairs succeeded, so neither backed off.

## Fix

A primary's followers now vouch for it. And after two replacements of one silent replica have come and gone, the next waits a minute, which doubles each time, while the cell has another agent.

Letting followers vouch for any member broke the case of a lost host whose lease elections keep renewing, in `TestCounterexamplesOfSeveralFaults`.

## Test

`TestAgentThatAloneMissesAMachineDoesNotKeepReplacingIt`, and the case of this name.

## Cost

If that machine is then really lost, its replacement is left to the other agent.
