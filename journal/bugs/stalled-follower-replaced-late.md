# A replica on a failing disk was replaced late, or never

## Found by

An outside check of the core, by a model.

## How it showed

A follower that restarted on a stalled disk was replaced after 61 s, and a primary on one after 27 s. One whose disk stalled in a reseed was never replaced,
nor was one with room for small files and none for its next entry. An engine's alert hid that a follower lagged.

## Cause

Only a replica's first fault counted, and each fault had its own clock and its own count of attempts. A failing disk shows as several faults in turn, or as one that comes and goes.
A damaged disk was never called stalled, and nothing timed a copy's writes. simdb called a disk free once 256 KiB fitted. A replacement waited for a change that the stall held up.

## Fix

agent/ailing.go keeps one clock for a replica, from a start that gets no answer or a disk that is full or stalled. Only an answer with a sound disk and no work left undone, a log that moves, or data that loads sets it back.
No fault hides a bad disk, and no lasting report hides `lagging`. The guard tries its disk while a copy stands still, and simdb asks for room for the entries that failed.

## Cost

A process that neither answers nor loads for 15 s after a start is replaced with no further restart, unless processors are short. `faults` may list two for one replica.

## Test

internal/lab/sim/ailing_test.go, `TestAReplicasFault` in internal/fault, and `TestADiskStaysFullUntilTheEntryThatFailedWouldFit` in internal/simdb.
