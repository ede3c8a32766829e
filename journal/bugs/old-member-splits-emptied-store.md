# A store's member from before an emptying rejoined, and the store kept two histories

## Found by

An outside check of the stores' procedures, by a model.

## How it showed

A member came back on an image from before the store was emptied, or had been off during a second restore of one backup. Members then gave different values for one key,
agents reopened the store again and again, and sound members panicked. No client's write was lost.

## Cause

Both lives of the store had the same ids, and their Raft terms both began at 1, so entries that differed seemed to match.

## Fix

The members name each life at random, through the store itself, and keep the name beside their data (store/member/life.go). They compare names before they start.
One whose life a majority has left sets its data aside, and joins anew. With no such majority, members of different lives wait, and say why.

A member that hears nobody starts all the same, so that a lone survivor can still be backed up, and goes on asking. If it is cut off as it starts, it can meet the others for a fifth of a second.
Data from 0.2 has no name, and is taken in as before.

## Cost

A start waits for the other members' answers: a tenth of a second once a majority agrees, and otherwise up to 2 s.

## Wrong guesses

An outside check, by a model, found two faults in the first version.

- A member stopped comparing once it had seen its own majority, and the others waited for it even when they were a majority. So one that was paused through a restore kept the store from restarting.
  Members now compare for as long as they run, and a majority waits for nobody.
- The restore deleted the name, which 0.2's does not, so members that were restored by different releases parted for good. The restored data is now the same as 0.2's, and the store itself replaces the name.

## Test

`TestAMemberFromAnEarlierLifeOfTheStoreSetsItsDataAside` and `TestAMemberThatRunsThroughARestoreSetsItsDataAside` in internal/store/member.
