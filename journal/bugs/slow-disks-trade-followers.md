# Two slow disks traded followers without end

## Found by

An outside check, by a model. Two of a cell's four machines had slow disks, and 12 of 16 copies went from one of them to the other.

## Cause

A slow disk shows only through three or more replicas. So a machine that had been emptied was called well after 30 s, and was then the lightest. For the same reason its last two followers could stay.

## Fix

Agents remember that a machine was sick when it lost its replicas, until it has three again. For ten minutes it is given no follower by choice, and comes last for a lost host's replacements. After that it loses to any machine that is as fit.
Once a machine has been sick for long enough to be emptied, its last replicas' word on its disk is believed.

Having the host time a sync was not built. Its directory need not be on the replicas' disk, and a disk that is slow only under load would pass.

## What it costs

A machine that has recovered stays empty until `cellmend rebalance`, or until no other will do. An agent that restarts forgets.

## Test

`TestMachineThatWasEmptiedForItsDiskIsGivenNoFollowers`, in internal/lab/sim. It failed without the fix. The first case then made 8 copies, and none onto a slow disk.
